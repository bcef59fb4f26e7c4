package workload

import (
	"fmt"
	"path"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// ChangingMethodNames are the methods of io that change files or names.
var ChangingMethodNames = []string{"checkpoint", "create", "mkdir", "rename", "rmdir", "truncate", "unlink", "write"}

// RunReadOnlyRestart is RunRestart on view alone. A call of one of ChangingMethodNames ends it with a *task.LimitError for
// fsview.NeedsServersReason.
func RunReadOnlyRestart(function *starlark.Function, argumentLists []starlark.Tuple, view fsview.View, observeResult func(starlark.Value)) error {
	methods := map[string]script.Method[fsview.View]{
		"open": openInView, "read": readInView, "fsync_dir": syncDirectoryInView,
		"syncfs": func(_ fsview.View, arguments script.Arguments) (starlark.Value, error) {
			return starlark.None, arguments.Unpack()
		},
		"fsync": adaptViewHandleCall("fsync", false), "close": adaptViewHandleCall("close", true),
	}
	for _, name := range ChangingMethodNames {
		methods[name] = func(fsview.View, script.Arguments) (starlark.Value, error) {
			return nil, &task.LimitError{Reason: fsview.NeedsServersReason}
		}
	}
	replacements := script.NewMethods(methods, func(*starlark.Thread) fsview.View { return view })
	return runRestartWith(replacements, function, argumentLists, stripefs.NewSession(nil), &view, nil, observeResult)
}

// viewHandle replaces handle. Nothing changes the view, so its path keeps naming its file.
type viewHandle struct {
	path     string
	isClosed bool
}

func (h *viewHandle) String() string        { return fmt.Sprintf("<handle %q>", h.path) }
func (h *viewHandle) Type() string          { return "handle" }
func (h *viewHandle) Freeze()               {}
func (h *viewHandle) Truth() starlark.Bool  { return true }
func (h *viewHandle) Hash() (uint32, error) { return starlark.String(h.path).Hash() }

// resolveArgument returns the clean form of the only argument, which must be the path of an object of the expected kind.
func resolveArgument(operation string, view fsview.View, arguments script.Arguments, expected disk.Kind) (name string, err error) {
	if err = arguments.Unpack("path", &name); err != nil {
		return "", err
	}
	if err = view.ValidateLookup(name); err != nil {
		return "", err
	}
	_, err = view.ResolveKind(name, expected)
	return path.Clean(name), disk.WrapError(operation, name, err)
}

func openInView(view fsview.View, arguments script.Arguments) (starlark.Value, error) {
	name, err := resolveArgument("open", view, arguments, disk.File)
	return &viewHandle{path: name}, err
}

func syncDirectoryInView(view fsview.View, arguments script.Arguments) (starlark.Value, error) {
	_, err := resolveArgument("fsync_dir", view, arguments, disk.Directory)
	return starlark.None, err
}

func readInView(view fsview.View, arguments script.Arguments) (starlark.Value, error) {
	var h *viewHandle
	var offset, length int64
	switch err := arguments.Unpack("handle", &h, "offset", &offset, "length", &length); {
	case err != nil:
		return nil, err
	case h.isClosed:
		return nil, disk.WrapError("read", h.path, syscall.EBADF)
	case length < 0:
		return nil, disk.WrapError("read", h.path, syscall.EINVAL)
	}
	data, err := view.ReadFile(h.path, offset, length)
	return starlark.Bytes(data), err
}

func adaptViewHandleCall(operation string, closesHandle bool) script.Method[fsview.View] {
	return func(_ fsview.View, arguments script.Arguments) (starlark.Value, error) {
		var h *viewHandle
		if err := arguments.Unpack("handle", &h); err != nil {
			return nil, err
		}
		if h.isClosed {
			return nil, disk.WrapError(operation, h.path, syscall.EBADF)
		}
		h.isClosed = closesHandle
		return starlark.None, nil
	}
}
