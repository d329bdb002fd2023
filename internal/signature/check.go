package signature

// Check is one signature for a batch verifier, and its result.
type Check struct {
	PublicKey *[32]byte
	Message   []byte
	Signature *[64]byte
	Valid     bool // set by VerifyBatch
}

// BatchVerifier sets the Valid field of each check. It is safe for concurrent use.
type BatchVerifier interface {
	VerifyBatch(checks []Check)
}

// GetR returns the encoded point R, the first half of the signature.
func (c *Check) GetR() *[32]byte { return (*[32]byte)(c.Signature[:32]) }

// GetS returns the scalar s, the second half of the signature.
func (c *Check) GetS() *[32]byte { return (*[32]byte)(c.Signature[32:]) }
