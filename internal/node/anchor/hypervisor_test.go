package anchor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const vmgenidDevicePath = "sys/bus/platform/drivers/vmgenid/QEMUVGID:00/driver"

func writeDevice(t *testing.T, rootDirectory, name string, content []byte) {
	path := filepath.Join(rootDirectory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func encodePage(hasCounter bool, marker, generation byte) []byte {
	page := make([]byte, os.Getpagesize())
	copy(page, "VCLK")
	page[16] = marker
	page[104] = generation
	if hasCounter {
		page[25] = 1
	}
	return page
}

func openHypervisor(t *testing.T, rootDirectory, expectedSignals string) *Hypervisor {
	t.Helper()
	hypervisor, err := OpenHypervisor(rootDirectory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, hypervisor.Close()) })
	require.Equal(t, "signals", strings.Join(hypervisor.ListSignals(), " "), expectedSignals)
	return hypervisor
}

func TestDisruptionMarkerIsUsedOnlyWithoutTheGenerationCounter(t *testing.T) {
	for _, test := range []struct {
		hasCounter     bool
		expectedSignal string
		expectedMarker uint64
	}{{true, "vmclock_generation", 7}, {false, "vmclock_disruption", 5}} {
		rootDirectory := t.TempDir()
		writeDevice(t, rootDirectory, vmclockPath, encodePage(test.hasCounter, 0, 0))
		hypervisor := openHypervisor(t, rootDirectory, test.expectedSignal)
		writeDevice(t, rootDirectory, vmclockPath, encodePage(test.hasCounter, 5, 7))
		require.Equal(t, "marker", hypervisor.GetDisruptionMarker(), test.expectedMarker)
	}
}

func TestOnlyANewVMGenIDRecordOfTheKernelIsADisruption(t *testing.T) {
	const message = "random: crng reseeded due to virtual machine fork\n"
	rootDirectory, kernelLog := t.TempDir(), "5,1,100,-;"+message
	writeDevice(t, rootDirectory, kernelLogPath, []byte(kernelLog))
	openHypervisor(t, rootDirectory, "")
	writeDevice(t, rootDirectory, vmgenidDevicePath, nil)
	hypervisor := openHypervisor(t, rootDirectory, "vmgenid")
	for _, test := range []struct {
		record         string
		expectedMarker uint64
	}{
		{"", 0},
		{"13,2,200,-;" + message, 0},
		{"5,3,300,-;audit: name=;" + message, 0},
		{"5,4,400,-;" + message, 1},
	} {
		kernelLog += test.record
		writeDevice(t, rootDirectory, kernelLogPath, []byte(kernelLog))
		hypervisor.readKernelLog()
		require.Equal(t, "marker after "+test.record, hypervisor.GetDisruptionMarker(), test.expectedMarker)
	}
}

func TestUnreadableSignalIsAnError(t *testing.T) {
	rootDirectory := t.TempDir()
	writeDevice(t, rootDirectory, vmgenidDevicePath, nil)
	hypervisor, err := OpenHypervisor(rootDirectory)
	require.Equal(t, "the error names the device", strings.Contains(fmt.Sprint(err), kernelLogPath), true)
	require.Equal(t, "signal count", len(hypervisor.ListSignals()), 0)
}
