package record

import (
	"path"
	"slices"
)

// changeKey identifies a file by its ID or by a path. One field is set.
type changeKey struct {
	fileID uint64
	path   string
}

// changeIndex holds the ranks that change each file.
type changeIndex map[changeKey]map[int]bool

func (c changeIndex) addCall(rank int, call *Call) {
	if slices.Contains([]string{"open", "close", "read", "fsync", "fsync_dir"}, call.Name) {
		return
	}
	for _, key := range []changeKey{{fileID: call.FileID}, {fileID: call.ReplacedID}, {path: call.Path}, {path: call.NewPath}} {
		if c[key] == nil {
			c[key] = map[int]bool{}
		}
		c[key][rank] = true
	}
}

// isPrivateRead reports whether no rank but rank ever changes the file of read, its name or that of a directory above it.
// The read then has the same result in every schedule.
func (c changeIndex) isPrivateRead(rank int, read *Call) bool {
	isPrivate := func(key changeKey) bool { return len(c[key]) == 0 || len(c[key]) == 1 && c[key][rank] }
	if read.FileID == 0 || !path.IsAbs(read.Path) {
		return false
	}
	for name := read.Path; name != "/"; name = path.Dir(name) {
		if !isPrivate(changeKey{path: name}) {
			return false
		}
	}
	return isPrivate(changeKey{fileID: read.FileID})
}
