package ownership

import (
	"path"

	"lakemoor.example/crashcut/sdk/trace"
)

// nameTree maps each directory to the names that calls have used in it.
type nameTree map[string]map[string]bool

func (n nameTree) addPath(name string) {
	for ; path.IsAbs(name) && name != "/"; name = path.Dir(name) {
		directory, base := path.Dir(name), path.Base(name)
		if n[directory][base] {
			return
		}
		if n[directory] == nil {
			n[directory] = map[string]bool{}
		}
		n[directory][base] = true
	}
}

// hasOwnerChange reports whether a rename in calls changes the owner of a file or directory. The paths of earlier calls, and
// those of open handles, then no longer identify the rank that observes their effects.
func (t *Table) hasOwnerChange(calls []trace.Call) bool {
	names := nameTree{}
	for index := range calls {
		call := &calls[index]
		if call.NewPath == "" {
			names.addPath(path.Clean(call.Path))
		} else if !t.moveNames(names, path.Clean(call.Path), path.Clean(call.NewPath)) {
			return true
		}
	}
	return false
}

// moveNames moves oldPath and its descendants to newPath in names. It returns false if one of them changes its owner.
func (t *Table) moveNames(names nameTree, oldPath, newPath string) bool {
	if t.GetPathOwner(oldPath) != t.GetPathOwner(newPath) {
		return false
	}
	children := names[oldPath]
	delete(names, oldPath)
	names.addPath(newPath)
	for child := range children {
		if !t.moveNames(names, path.Join(oldPath, child), path.Join(newPath, child)) {
			return false
		}
	}
	return true
}
