package sandbox

import (
	"net"
	"path/filepath"
	"testing"
)

func TestSocketBelowAReadablePathIsUnreachable(t *testing.T) {
	if version := getLandlockVersion(); version < socketLandlockVersion {
		t.Skipf("the kernel has version %d of Landlock, expected at least %d", version, socketLandlockVersion)
	}
	directory := t.TempDir()
	listener, err := net.Listen("unix", filepath.Join(directory, "s"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	output, status := runCommand(t, t.TempDir(), []string{directory}, getExecutable(t), "fixture", "dial-unix", listener.Addr().String())
	if status != 1 {
		t.Errorf("exit status %d, expected 1: %s", status, output)
	}
}
