// Package mulx adds and doubles Ed25519 points with the MULX, ADCX and ADOX instructions, for amd64 CPUs without
// AVX-512 IFMA. Its functions exist on amd64 only, and require IsSupported. Use it for public data only.
//
// A field element modulo p = 2^255 - 19 is any 256-bit little-endian integer, so there are no limb bounds to maintain.
package mulx

//go:generate go run -C ../generator . -out ../mulx/kernel_amd64.s -stubs ../mulx/kernel_amd64.go -pkg mulx
