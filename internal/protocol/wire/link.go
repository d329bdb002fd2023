package wire

import "github.com/wilhaven/qcmesh/internal/base/codec"

// LinkChallenge goes to the address of a node that has opened a link to the sender.
type LinkChallenge struct{ Nonce uint64 }

func (*LinkChallenge) Kind() Kind { return kindLinkChallenge }

func (m *LinkChallenge) Code(c *codec.Coder) { codec.Uint64(c, &m.Nonce) }

// LinkResponse answers a LinkChallenge on the link that the challenged process has opened.
type LinkResponse struct{ LinkChallenge }

func (*LinkResponse) Kind() Kind { return kindLinkResponse }
