# A library for the JSON of Verify

## Problem

[A scanner and a writer of our own](stock-clients.md) spared `Verify` the reflection of protojson. They had their own code for white space, strings, escapes, numbers and base64, on input from any client.

## Options

`BenchmarkJSON` with 7 signatures, in µs. Three alternating runs on a busy machine.

| Codec | Request | Response |
|---|---|---|
| protojson alone | 14 to 20 | 11 to 14 |
| Our scanner and writer | 3.9, 3.8, 4.6 | 1.0, 0.9, 1.0 |
| **json/v2 on mirror structs** | 7.2, 8.6, 7.0 | 4.3, 5.1, 4.4 |

The library adds about 7 µs to a call that costs its verifier about 300, and keeps two thirds of the gain over protojson. gjson had kept a third.
`github.com/go-json-experiment/json` needs no GOEXPERIMENT, and from Go 1.27 on is an alias of `encoding/json/v2`.

The generated structs cannot be used directly: their tags have the schema's names, and omit zero values. The option `case:ignore` would cover both names of a field, but would also admit `Round`.
As before, protojson decides every input that the fast path does not take, so the errors are unchanged. That includes any input with `null`, which the two libraries allow at different positions.
`FuzzParseCommonRequest` and `FuzzAppendVerifyResponse` are unchanged, and compare both directions with protojson.

`go run ./cmd/interfaces --parts protocols` on 32 CPUs without IFMA, in three alternating runs during which the host withheld much CPU time, with the [stream windows](stream-windows.md) changed too.
The servers' µs per call, before and after: JSON over HTTP/1.1 574, 569, 392 and 951, 400, 345; over HTTP/2 551, 500, 529 and 620, 541, 556. So HTTP/2 may cost 5 to 10% more, and the rest is noise.
