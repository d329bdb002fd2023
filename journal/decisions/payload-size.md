# A piped payload needs its size

**Problem.** `sign --payload -` took the end of a pipe for the end of the release. Three rounds of signal handling
([history](../sign-after-interrupt.md)) narrowed the race, but a build with cgo still signed in 15 of 4,500 runs after SIGQUIT.
An exporter that died without any signal to `sign` was never covered.

| Option | Result |
|---|---|
| More signal handling | Cannot cover a writer that fails alone. |
| Refuse all pipes | Safe, but a large export would need a temporary file. |
| Require `--payload-size` for anything but a regular file | Chosen. A truncated payload has another size, whatever ended its writer. |

The 61 lines of raw signal system calls went, with five scripts that repeated the race up to 6,000 times. Their scenario, a pipe that ends early,
is now deterministic: `TestSignRefusesAPipedPayloadWithoutItsExactSize`. A regular file that is still being written can be checked with the same flag.
