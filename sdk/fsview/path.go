package fsview

import (
	"path"
	"strings"
	"syscall"
)

// The limits of POSIX file systems, in bytes.
const nameLengthLimit, pathLengthLimit = 255, 4095

// ValidatePath returns the POSIX error of a path that is relative or too long. ValidateName applies to its components.
func ValidatePath(name string) error {
	if !path.IsAbs(name) {
		return syscall.EINVAL
	}
	if len(name) > pathLengthLimit {
		return syscall.ENAMETOOLONG
	}
	return nil
}

// ValidateName returns the POSIX error of a look-up of name in a directory, or nil if an entry can have that name.
func ValidateName(name string) error {
	if len(name) > nameLengthLimit {
		return syscall.ENAMETOOLONG
	}
	if strings.Contains(name, "\x00") {
		return syscall.EINVAL
	}
	return nil
}
