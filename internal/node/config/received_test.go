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

func TestReadOnlyNodeDirectoryKeepsReceivedFilesBesideTheAnchor(t *testing.T) {
	enterUnprivilegedDirectory(t)
	require.NoError(t, os.Mkdir("node-0", 0o500))
	require.NoError(t, os.Mkdir("anchors", 0o700))
	node := Node{DataDirectory: "node-0/data"}
	if _, err := node.FindWritableReceivedDirectory(); err == nil || !strings.Contains(err.Error(), "anchorPath") {
		t.Fatalf("error without a writable directory is %v, expected one that names anchorPath", err)
	}

	node.AnchorPath = "anchors/node-0.bin"
	require.NoError(t, node.SaveReceivedAddressBook([]byte("not a book")))
	const expectedPath = "anchors/node-0.bin.received/received-address-book.bin"
	for _, mode := range []os.FileMode{0o500, 0o700} {
		require.NoError(t, os.Chmod("node-0", mode))
		if err := node.loadReceivedAddressBook(); err == nil || !strings.HasPrefix(err.Error(), expectedPath+" is damaged") {
			t.Errorf("with mode %o, error is %v, expected that the load has read %s", mode, err, expectedPath)
		}
	}
}
