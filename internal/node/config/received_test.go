package config

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// enterUnprivilegedDirectory makes file permissions apply to the test's goroutine, also under root.
func enterUnprivilegedDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	if os.Geteuid() == 0 {
		const nobody = 65534
		require.NoError(t, os.Chown(".", nobody, nobody))
		runtime.LockOSThread() // The thread ends with the test.
		require.NoError(t, unix.Setfsuid(nobody))
		t.Cleanup(func() { _ = unix.Setfsuid(0) })
	}
}

func TestReadOnlyNodeDirectoryKeepsReceivedFilesInTheAnchorDirectory(t *testing.T) {
	enterUnprivilegedDirectory(t)
	require.NoError(t, os.Mkdir("node-0", 0o500))
	require.NoError(t, os.MkdirAll("anchors/node-0", 0o700))
	node := Node{DataDirectory: "node-0/data", DeclaredDirectory: "anchors"}
	require.NoError(t, node.SaveReceivedAddressBook([]byte("not a book")))
	const expectedPath = "anchors/node-0/received-address-book.bin"
	for _, mode := range []os.FileMode{0o500, 0o700} {
		require.NoError(t, os.Chmod("node-0", mode))
		if err := node.loadReceivedAddressBook(); err == nil || !strings.HasPrefix(err.Error(), expectedPath+" is damaged") {
			t.Errorf("with mode %o, error is %v, expected that the load has read %s", mode, err, expectedPath)
		}
	}
}
