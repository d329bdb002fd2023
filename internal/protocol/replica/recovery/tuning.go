package recovery

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/replica/catchup"
)

const (
	// recoveryResendInterval is short because peers that start together miss each other's first requests.
	recoveryResendInterval = 100 * time.Millisecond
	// sparePeerTimeout bounds what a failed owner adds to a recovery that waits for a spare peer.
	sparePeerTimeout = 250 * time.Millisecond
	// catchUpDelay exceeds the copy after a plain restart, which then needs no missing set.
	catchUpDelay = 50 * time.Millisecond
	// maxCopyPause bounds what lost pages of highest rounds add to a copy.
	maxCopyPause = 4 * catchup.ResendInterval
	// addressProbeInterval exceeds a normal recovery, which then opens no connection
	// to its own address.
	addressProbeInterval = time.Second
)
