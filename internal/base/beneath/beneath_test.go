package beneath

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothMethodsRefuseLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Mkdir("d", 0o755), os.WriteFile("d/f", nil, 0o644), os.Symlink("d", "l"), os.Symlink("f", "d/l")); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]error{
		".": nil, "d/f": nil, "l/f": unix.ELOOP, "d/l": unix.ELOOP, "d/f/g": unix.ENOTDIR, "e/f": unix.ENOENT, "../x": unix.EXDEV,
	} {
		for index, open := range []func(int, string, int, uint32) (int, error){OpenPath, openEachName} {
			descriptor, err := open(unix.AT_FDCWD, path, unix.O_RDONLY, 0)
			if !errors.Is(err, expected) {
				t.Errorf("method %d, path %s: error %v, expected %v", index, path, err, expected)
			}
			if err == nil {
				_ = unix.Close(descriptor)
			}
		}
	}
}
