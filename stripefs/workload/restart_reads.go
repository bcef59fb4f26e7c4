package workload

import (
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/stripefs"
)

// RestartRead is a read of the script's restart or run, with its result.
type RestartRead struct {
	// Name is exists, size, list_dir, read_file or read. The last follows the end of its traced call.
	Name, Path string
	// Length is negative for a read to the end of the file.
	Offset, Length int64
	Result         starlark.Value
	Err            error
}

// RunRestartWithReads is RunRestart without a view, and passes each read to observe, and each text that io.attempt returns to observeRefusal.
// It calls observeInvalidLayout after each create with such a layout.
func RunRestartWithReads(
	function *starlark.Function, argumentLists []starlark.Tuple, session *stripefs.Session,
	observe func(RestartRead), observeRefusal func(string), observeInvalidLayout func(isSuccessful bool),
) error {
	readHandle := func(c caller, arguments script.Arguments) (starlark.Value, error) {
		read := RestartRead{Name: "read"}
		if err := arguments.Unpack("handle", new(handle), "offset", &read.Offset, "length", &read.Length); err != nil {
			return nil, err
		}
		read.Result, read.Err = callRead(c, arguments)
		observe(read)
		return read.Result, read.Err
	}
	create := func(c caller, arguments script.Arguments) (starlark.Value, error) {
		result, err := callCreate(c, arguments)
		if _, layout, unpackErr := unpackCreate(arguments.Unpack); unpackErr == nil && layout.Validate() != nil {
			observeInvalidLayout(err == nil)
		}
		return result, err
	}
	replacements := script.NewMethods(map[string]sessionFunction{"read": readHandle, "create": create}, func(thread *starlark.Thread) caller {
		session.SetNextSite(getCallSite(thread))
		return caller{session: session}
	})
	replacements["attempt"] = newObservedAttempt(observeRefusal)
	reader := observedReader{liveReader{client: session.GetClient()}, observe}
	return runRestartOnReader(reader, replacements, function, argumentLists, session, nil, nil, nil)
}

// observedReader passes the results of liveReader to observe.
type observedReader struct {
	liveReader
	observe func(RestartRead)
}

func (r observedReader) readPath(name, path string, read func(string) (starlark.Value, error)) (starlark.Value, error) {
	result, err := read(path)
	r.observe(RestartRead{Name: name, Path: path, Result: result, Err: err})
	return result, err
}

func (r observedReader) HasPath(path string) (starlark.Value, error) {
	return r.readPath("exists", path, r.liveReader.HasPath)
}

func (r observedReader) GetSize(path string) (starlark.Value, error) {
	return r.readPath("size", path, r.liveReader.GetSize)
}

func (r observedReader) ListDirectory(path string) (starlark.Value, error) {
	return r.readPath("list_dir", path, r.liveReader.ListDirectory)
}

func (r observedReader) ReadFile(path string, offset, length int64) (starlark.Value, error) {
	result, err := r.liveReader.ReadFile(path, offset, length)
	r.observe(RestartRead{Name: "read_file", Path: path, Offset: offset, Length: length, Result: result, Err: err})
	return result, err
}

func (r observedReader) holdsData(path string, offset int64, expected string) (bool, error) {
	return compareFileData(r, path, offset, expected)
}
