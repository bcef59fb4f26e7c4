package fsview

import (
	"path"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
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

// ValidateLookup returns the error of ValidatePath, or that of ValidateName for the first invalid component if its directory exists.
func (v View) ValidateLookup(name string) error {
	if err := ValidatePath(name); err != nil {
		return disk.WrapError("lookup", name, err)
	}
	directory := "/"
	for component := range strings.SplitSeq(path.Clean(name), "/") {
		if invalid := ValidateName(component); invalid != nil {
			node, err := v.ResolvePath(directory)
			if err == nil && node.Kind == disk.Directory {
				err = invalid
			}
			return disk.WrapError("lookup", name, err)
		}
		directory = path.Join(directory, component)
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
