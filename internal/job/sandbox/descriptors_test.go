package sandbox

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestInheritedDescriptorIsClosed(t *testing.T) {
	descriptor, err := unix.Open(writeFile(t, filepath.Join(t.TempDir(), "credential"), "secret"), unix.O_RDONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptor)
	if output, status := runCommand(t, t.TempDir(), nil, "/bin/cat", fmt.Sprint("/proc/self/fd/", descriptor)); status != 1 {
		t.Errorf("exit status %d and output %q, expected no such file", status, output)
	}
}

func TestOwnProgramAndStandardInputAreOnReadOnlyMounts(t *testing.T) {
	for _, path := range []string{"/proc/self/exe", "/proc/self/fd/0"} {
		if output, _ := runCommand(t, t.TempDir(), nil, OwnProgramPath, "fixture", "change-mode", path); !strings.Contains(output, "read-only") {
			t.Errorf("chmod of %s gives %q, expected EROFS", path, output)
		}
	}
}
