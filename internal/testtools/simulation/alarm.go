package simulation

import "github.com/wilhaven/qcmesh/certificate"

// runUnnoticedRollback rolls every machine back past a client's acceptances. No order of
// re-checks and conflicts may then give that client a verdict. It leaves the mesh unrestored.
func (m *mesh) runUnnoticedRollback() {
	accepted := m.acceptInNewEpoch(m.drawGroup())
	client, other := m.addService(serviceConfig{}), m.addService(serviceConfig{})
	backup := m.backUpMesh()
	var lost []submission
	for range 1 + m.random.IntN(3) {
		next := m.moveToUnusedRound(accepted)
		m.requireReason(client.submit(next), certificate.ReasonQuorumMet)
		lost = append(lost, next)
	}
	m.rollBackMesh(backup, m.nodes...)
	m.waitUntilSettled()
	for range 4 {
		next := drawElement(m.random, lost...)
		next.digest = drawElement(m.random, next.digest, buildDigest(1))
		m.checkAlarm(client, next)
		m.waitForResult(other.submit(drawElement(m.random, lost...)))
	}
	m.mark(rollbackAlarm)
}

func (m *mesh) checkAlarm(client *service, submitted submission) {
	if result := m.waitForResult(client.submit(submitted)); result.Reason != certificate.ReasonRollbackDetected {
		reportViolation("the rollback audit", "%s answered %s with %+v, expected an alarm", client, submitted, result)
	}
}
