package capture

import (
	"io/fs"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Untraced is the server of a path that is outside the traced directories, or excluded.
const Untraced = -1

// Directories describes the files that are traced.
type Directories struct {
	// Roots holds the real absolute path of each server's directory.
	Roots []string
	// Exclusions holds valid path.Match patterns. One with a slash matches a path from the root of a server,
	// and any other a single name. An excluded directory excludes all below it.
	Exclusions []string
}

// Location is a path on one server's disk, or an absolute one if Server is Untraced.
type Location struct {
	Server int32
	Path   string
}

// GetRelativePath returns absolutePath as a path from root, and whether it is at or below root.
func GetRelativePath(root, absolutePath string) (string, bool) {
	rest, hasPrefix := strings.CutPrefix(absolutePath, root)
	if !hasPrefix || rest != "" && rest[0] != '/' {
		return "", false
	}
	return path.Join("/", rest), true
}

// An image has no permissions. It cannot hold the other attributes and bits of a mode either, in which a program can store data.

// IsUserAttribute reports whether an image has the extended attribute.
func IsUserAttribute(name string) bool { return strings.HasPrefix(name, "user.") }

// IsPermissionAttribute reports whether the extended attribute is an access control list or a security label.
func IsPermissionAttribute(name string) bool {
	return strings.HasPrefix(name, "system.") || strings.HasPrefix(name, "security.")
}

// DescribeSpecialMode returns the name of a bit of the st_mode of a regular file that is no permission, or "".
func DescribeSpecialMode(mode uint32) string {
	switch {
	case mode&unix.S_IFMT != unix.S_IFREG:
		return ""
	case mode&unix.S_ISVTX != 0:
		return "the sticky bit"
	case mode&unix.S_ISUID != 0:
		return "the set-user-ID bit"
	case mode&unix.S_ISGID != 0:
		return "the set-group-ID bit"
	}
	return ""
}

func (d Directories) isExcluded(filePath string) bool {
	for ; filePath != "/"; filePath = path.Dir(filePath) {
		for _, pattern := range d.Exclusions {
			subject := path.Base(filePath)
			if strings.Contains(pattern, "/") {
				pattern, subject = path.Join("/", pattern), filePath
			}
			if matches, _ := path.Match(pattern, subject); matches {
				return true
			}
		}
	}
	return false
}

// FindRoot is LocatePath without the exclusions.
func (d Directories) FindRoot(absolutePath string) Location {
	for server, root := range d.Roots {
		if relativePath, isInside := GetRelativePath(root, absolutePath); isInside {
			return Location{int32(server), relativePath}
		}
	}
	return Location{Untraced, absolutePath}
}

// LocatePath returns the location of a real absolute path.
func (d Directories) LocatePath(absolutePath string) Location {
	if location := d.FindRoot(absolutePath); location.Server != Untraced && !d.isExcluded(location.Path) {
		return location
	}
	return Location{Untraced, absolutePath}
}

// WalkFiles calls visitFile for each traced name, in a canonical order.
func (d Directories) WalkFiles(visitFile func(absolutePath string, location Location) error) error {
	for _, root := range d.Roots {
		err := filepath.WalkDir(root, func(absolutePath string, entry fs.DirEntry, err error) error {
			switch location := d.LocatePath(absolutePath); {
			case location.Server != Untraced && err != nil:
				return err
			case location.Server != Untraced:
				return visitFile(absolutePath, location)
			case entry.IsDir():
				return fs.SkipDir
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
