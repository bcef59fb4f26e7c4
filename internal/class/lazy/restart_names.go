package lazy

import (
	"cmp"
	"errors"
	"os"
	"path"
	"strings"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
)

// requirePath returns the clean form of a valid path, or an invalid one as it is. It abandons the flow for any other type.
func (e *evaluator) requirePath(argument value) string {
	name, isString := argument.(starlark.String)
	if !isString {
		e.abandonFlow()
	}
	if fsview.ValidatePath(string(name)) != nil {
		return string(name)
	}
	e.admitPath(string(name), false)
	return path.Clean(string(name))
}

// isInvalidPath reports whether err, a parentError of forkOnLink, is not about a missing directory.
func isInvalidPath(err error) bool {
	return errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENAMETOOLONG)
}

// forkOnNodeOrAbsence is forkOnLink for a call that takes a missing directory for a missing name.
func (e *evaluator) forkOnNodeOrAbsence(name string, body func(fsview.Node) value) value {
	return e.forkOnLink(e.requirePath(starlark.String(name)), func(last link, err error) value {
		if isInvalidPath(err) {
			return e.raiseError(disk.WrapError("lookup", name, err))
		}
		return body(last.node)
	})
}

const rootArgumentReason = "restart opens, creates, renames or removes the root"

// link is a name in a directory, with the node that it has in the flow.
type link struct {
	directory, node fsview.Node
	name            string
	// parent is the link of directory, or nil for the root.
	parent *link
}

// replaceNode returns l with another node.
func (l link) replaceNode(node fsview.Node) link {
	l.node = node
	return l
}

// forkOnLink calls body for each resolution of a result of requirePath. parentError is set if that is invalid, or its parent is not a directory.
func (e *evaluator) forkOnLink(name string, body func(last link, parentError error) value) value {
	if err := fsview.ValidatePath(name); err != nil {
		return body(link{}, err)
	}
	if name == "/" {
		return body(link{node: e.call.View.FileSystem.GetRoot()}, nil)
	}
	return e.forkOnLink(path.Dir(name), func(parent link, err error) value {
		if err == nil {
			err = cmp.Or(parent.node.RequireKind(disk.Directory), fsview.ValidateName(path.Base(name)))
		}
		if err != nil {
			return body(link{}, err)
		}
		return e.forkOnValue(e.getEntryValue(parent.node, path.Base(name)), func(entry value) value {
			return body(link{parent.node, entry.(nodeValue).node, path.Base(name), &parent}, nil)
		})
	})
}

// forkOnRestartNode is forkOnNode while the overlay is changing, so that no query of a path can be cached.
func (e *evaluator) forkOnRestartNode(name string, body func(fsview.Node) value) value {
	return e.forkOnNodeOrAbsence(name, func(node fsview.Node) value { return e.forkOnVersion(node, body) })
}

func (e *evaluator) testRestartPath(name string) value {
	return e.forkOnNodeOrAbsence(name, func(node fsview.Node) value { return starlark.Bool(node.Kind != disk.Absent) })
}

// changeLink calls change for each resolution of a path other than the root, and raises the error of either.
func (e *evaluator) changeLink(operation string, argument value, change func(last link) (value, error)) value {
	name := e.requirePath(argument)
	e.abandonCall(newCondition(name == "/"), rootArgumentReason)
	return e.forkOnLink(name, func(last link, err error) (result value) {
		if err == nil {
			result, err = change(last)
		}
		if err != nil {
			return e.raiseError(disk.WrapError(operation, name, err))
		}
		if operation != "open" {
			e.finishCall(name, true)
		}
		return result
	})
}

// removeNode precedes the removal or replacement of node at the path name. notEmptyError is that of a directory with entries.
func (e *evaluator) removeNode(name string, node fsview.Node, notEmptyError error) {
	switch node.Kind {
	case disk.Directory:
		e.admitPath(name, true) // A refusal depends on the entries too.
		e.forkOnCondition(e.Or(listConditions(e.listNames(node))...), func() value { return e.raiseError(notEmptyError) }, returnNone)
	case disk.File:
		e.restart.isRemoved[node.Handle] = e.Or(e.getSelector(), e.testRemoved(node))
	default:
	}
}

func (e *evaluator) testRemoved(file fsview.Node) condition {
	if isRemoved, isKnown := e.restart.isRemoved[file.Handle]; isKnown {
		return isRemoved
	}
	return never
}

func (e *evaluator) removePath(operation string, argument value, kind disk.Kind) value {
	return e.changeLink(operation, argument, func(last link) (value, error) {
		if err := last.node.RequireKind(kind); err != nil {
			return nil, err
		}
		name := e.requirePath(argument)
		e.removeNode(name, last.node, disk.WrapError(operation, name, syscall.ENOTEMPTY))
		e.changeEntries(last.node, last.replaceNode(fsview.Node{}))
		return starlark.None, nil
	})
}

func (e *evaluator) callUnlink(arguments []value) value {
	return e.removePath("unlink", arguments[0], disk.File)
}

func (e *evaluator) callRmdir(arguments []value) value {
	return e.removePath("rmdir", arguments[0], disk.Directory)
}

func (e *evaluator) callMkdir(arguments []value) value {
	return e.changeLink("mkdir", arguments[0], func(last link) (value, error) {
		if last.node.Kind != disk.Absent {
			return nil, syscall.EEXIST
		}
		directory := e.call.Overlay.newNode(disk.Directory)
		e.call.Overlay.isNewDirectory[directory.Handle] = true
		e.changeEntries(fsview.Node{}, last.replaceNode(directory))
		return starlark.None, nil
	})
}

func (e *evaluator) callOpen(arguments []value) value {
	return e.changeLink("open", arguments[0], func(last link) (value, error) {
		return &fileHandle{last.node, e.requirePath(arguments[0]), never}, last.node.RequireKind(disk.File)
	})
}

func (e *evaluator) callCreate(arguments []value) value {
	return e.changeLink("create", arguments[0], func(last link) (value, error) {
		switch overlay, selector := e.call.Overlay, e.getSelector(); last.node.Kind {
		case disk.Absent:
			last.node = overlay.newNode(disk.File)
			overlay.versions[last.node.Handle] = []fileVersion{overlay.newVersion(selector, selector, newZeros(0))}
			e.changeEntries(fsview.Node{}, last)
		case disk.File:
			if e.restart.log != nil {
				e.forkOnVersion(last.node, func(version fsview.Node) value {
					e.logEdit(last.node, edit{isTruncate: true}, e.getFileSize(version), newZeros(0))
					return starlark.None
				})
			}
			e.replaceContent(last.node, newZeros(0))
		default:
		}
		return &fileHandle{last.node, e.requirePath(arguments[0]), never}, last.node.RequireKind(disk.File)
	})
}

func (e *evaluator) callFsyncDirectory(arguments []value) value {
	name := e.requirePath(arguments[0])
	e.forkOnLink(name, func(last link, err error) value {
		if err == nil {
			err = last.node.RequireKind(disk.Directory)
		}
		if err != nil {
			e.raiseError(disk.WrapError("fsync_dir", name, err))
		}
		e.logChange(changelog.Change{Kind: changelog.Sync, Object: last.node})
		return starlark.None
	})
	return e.finishCall(name, false)
}

func (e *evaluator) callRename(arguments []value) value {
	oldPath, newPath := e.requirePath(arguments[0]), e.requirePath(arguments[1])
	e.abandonCall(newCondition(oldPath == "/" || newPath == "/"), rootArgumentReason)
	wrapError := func(err error) error { return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err} }
	e.forkOnLink(oldPath, func(source link, sourceError error) value {
		return e.forkOnLink(newPath, func(destination link, err error) value {
			// The servers decide which of two errors comes first.
			hasTwoErrors := isInvalidPath(sourceError) && err != nil || isInvalidPath(err) && sourceError == nil && source.node.Kind == disk.Absent
			e.abandonCall(newCondition(hasTwoErrors), "restart renames with an invalid path and a second error")
			switch {
			case sourceError != nil:
				err = sourceError
			case err != nil:
			case strings.HasPrefix(newPath, oldPath+"/"):
				err = syscall.EINVAL
			case source.node.Kind == disk.Absent:
				err = syscall.ENOENT
			case oldPath == newPath:
				return starlark.None
			case destination.node.Kind != disk.Absent:
				err = destination.node.RequireKind(source.node.Kind)
			}
			if err != nil {
				return e.raiseError(wrapError(err))
			}
			e.removeNode(newPath, destination.node, wrapError(syscall.ENOTEMPTY))
			e.changeEntries(destination.node, destination.replaceNode(source.node), source.replaceNode(fsview.Node{}))
			return starlark.None
		})
	})
	e.finishCall(newPath, true)
	return e.finishCall(oldPath, true)
}
