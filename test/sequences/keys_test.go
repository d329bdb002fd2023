package sequences

import (
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

func (o *operator) rotateAuthority() {
	o.runCommand("authority", "enroll", "--recovery-key", o.recoveryKeyPath)
	arguments := []string{"authority", "rotate", "--recovery-key", o.recoveryKeyPath}
	if o.random.IntN(2) == 0 {
		o.recoveryKeyPath = filepath.Join(o.t.TempDir(), "recovery.pem")
		arguments = append(arguments, "--next-recovery-key", o.recoveryKeyPath)
	}
	o.runCommand(arguments...)
}

func (o *operator) rotateCA() {
	o.runCommand("ca", "add")
	o.runCommand("ca", "activate")
	o.runCommand("identity", "renew")
	o.runCommand("ca", "retire")
	o.model.receiptCAPath = filepath.Join(meshdirectory.GetAdminDirectory(o.mesh.Directory), ca.HistoryFile)
}
