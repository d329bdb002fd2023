package upgrade

import "testing"

func TestReleasedReceiptStaysValid(t *testing.T) {
	runOnFixtures(t, []string{"clean-stop"}, func(_ *testing.T, mesh *fixture) {
		mesh.RunCommand(exitSuccess, "receipt", "verify", mesh.getPath("receipts", "eur-20.json"), "--ca", mesh.getPath("mesh", "client", "ca.pem"))
	})
}
