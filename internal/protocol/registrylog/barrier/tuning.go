package barrier

import "time"

const (
	// resendInterval is the shortest time between the transmissions of a barrier request.
	// It is short because answers wait for new evidence to be stored.
	resendInterval = 100 * time.Millisecond
	// maxResendInterval is the limit to which resends slow down while a group is unreachable.
	maxResendInterval = time.Second
	// maxRelayLag is how many entries a registry owner may lack and still be used as
	// a relay. Mistaking a slow one for a failed one doubles the requester's packets.
	maxRelayLag = 2
)
