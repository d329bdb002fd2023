package collector

import "time"

// maxDrainTime is how long after the last verdict a closing client waits for the other owners.
const maxDrainTime = 250 * time.Millisecond

// slowHandshakeTime is how long an attempt waits for a handshake before it dials another owner.
const slowHandshakeTime = 500 * time.Millisecond

// An attempt that has skipped busy owners asks them after hedgeLatencyFactor times the group's usual latency,
// and at least minHedgeDelay. Earlier hedges add to the load of a saturated group.
const hedgeLatencyFactor, minHedgeDelay = 3, 8 * time.Millisecond

// An owner signals congestion when requests wait for minCongestedLatency. A faster verdict takes the signal only from
// its last vote, or a lying owner that answers early could slow the client to one call a second.
const minCongestedLatency = 50 * time.Millisecond
