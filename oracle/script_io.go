package oracle

import (
	"fmt"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/workload"
)

// newIOModule returns the argument io of check. Its methods act on the run of the calling thread.
func newIOModule() starlark.Value {
	members := workload.NewMethods(map[string]func(*scriptRun, workload.Arguments) (starlark.Value, error){
		"exists":        (*scriptRun).callExists,
		"size":          (*scriptRun).callSize,
		"list_dir":      (*scriptRun).callListDir,
		"read_file":     (*scriptRun).callReadFile,
		"pattern":       (*scriptRun).callPattern,
		"expect":        (*scriptRun).callExpect,
		"holds":         (*scriptRun).callHolds,
		"reached":       (*scriptRun).callReached,
		"for_each":      (*scriptRun).callForEach,
		"for_each_name": (*scriptRun).callForEachName,
	}, func(thread *starlark.Thread) *scriptRun {
		thread.Steps += stepsPerCall
		return getRun(thread)
	})
	members["crc32"] = workload.NewReadMethods(func(*starlark.Thread) *stripefs.Client { return nil })["crc32"]
	module := &starlarkstruct.Module{Name: "io", Members: members}
	module.Freeze()
	return module
}

// beginRead unpacks the arguments of a call whose first parameter is a path, and makes the call the
// source of any budget that the task exceeds from here on.
func (r *scriptRun) beginRead(arguments workload.Arguments, pairs ...any) error {
	r.view.context.SetSource(r.getSource())
	err := arguments.Unpack(append([]any{"path", &r.lastPath}, pairs...)...)
	r.buffers.retainString(r.lastPath)
	return err
}

func (r *scriptRun) callExists(arguments workload.Arguments) (starlark.Value, error) {
	if err := r.beginRead(arguments); err != nil {
		return nil, err
	}
	exists, err := r.view.hasPath(r.lastPath)
	return starlark.Bool(exists), err
}

func (r *scriptRun) callSize(arguments workload.Arguments) (starlark.Value, error) {
	if err := r.beginRead(arguments); err != nil {
		return nil, err
	}
	size, err := r.view.getSize(r.lastPath)
	return starlark.MakeInt64(size), err
}

func (r *scriptRun) callListDir(arguments workload.Arguments) (starlark.Value, error) {
	if err := r.beginRead(arguments); err != nil {
		return nil, err
	}
	names, err := r.view.listDirectory(r.lastPath)
	values := make([]starlark.Value, len(names))
	for index, name := range names {
		values[index] = starlark.String(name)
	}
	return starlark.NewList(values), disk.WrapError("list_dir", r.lastPath, err)
}

func (r *scriptRun) callReadFile(arguments workload.Arguments) (starlark.Value, error) {
	offset, length := int64(0), int64(-1)
	if err := r.beginRead(arguments, "offset?", &offset, "length?", &length); err != nil {
		return nil, err
	}
	data, err := r.view.readFile(r.lastPath, offset, length, r.buffers)
	return starlark.Bytes(data), disk.WrapError("read_file", r.lastPath, err)
}

func (r *scriptRun) callPattern(arguments workload.Arguments) (starlark.Value, error) {
	label, length, err := workload.UnpackPattern(arguments)
	if err != nil {
		return nil, err
	}
	return starlark.Bytes(r.blobs.getPattern(label, length)), nil
}

func (r *scriptRun) unpackExpectation(arguments workload.Arguments) (offset int64, expected string, err error) {
	var data workload.Data
	err = r.beginRead(arguments, "offset", &offset, "data", &data)
	return offset, string(data), err
}

func (r *scriptRun) addBlob(data string) *blob { return r.blobs.addBlob(r.buffers.retainString(data)) }

func (r *scriptRun) callHolds(arguments workload.Arguments) (starlark.Value, error) {
	offset, expected, err := r.unpackExpectation(arguments)
	if err != nil {
		return nil, err
	}
	var holds bool
	if r.view.isShortRange(offset, int64(len(expected))) {
		holds, err = r.view.holdsShortData(r.lastPath, offset, expected)
	} else {
		holds, err = r.view.holdsData(r.lastPath, offset, r.addBlob(expected))
	}
	return starlark.Bool(holds), err
}

// callExpect spawns the comparison, so that it is explored once for all branches that reach it. The
// verdict is the same as if it ended the check.
func (r *scriptRun) callExpect(arguments workload.Arguments) (starlark.Value, error) {
	offset, expected, err := r.unpackExpectation(arguments)
	if err != nil {
		return nil, err
	}
	r.view.context.Spawn(scriptPhase, encodeKey(expectTask, r.addBlob(expected).hash+r.getSource()+"\x00"+r.lastPath, offset))
	return starlark.None, nil
}

// checkExpectation runs an expectTask.
func (r *scriptRun) checkExpectation(key decodedKey) error {
	offset, expected := key.numbers[0], r.blobs.getBlob(key.text[:hashLength])
	source, name, _ := strings.Cut(key.text[hashLength:], "\x00")
	r.view.context.SetSource(source)
	mismatch, err := r.view.compareData(name, offset, expected)
	if err != nil {
		return wrapError(err, damageCheckFailed, name)
	}
	if mismatch == "" {
		return nil
	}
	failure := r.view.newMismatchFailure(damageCheckFailed, name, offset, expected, fmt.Sprintf("%s at offset %d", describeData(expected.data), offset), mismatch)
	failure.Message = source + ": " + failure.Message
	return failure
}

func (r *scriptRun) callReached(arguments workload.Arguments) (starlark.Value, error) {
	var label string
	if err := arguments.Unpack("label", &label); err != nil {
		return nil, err
	}
	r.view.context.SetSource(r.getSource())
	mark := r.marks[label]
	return starlark.Bool(mark.isAlwaysMet || len(mark.events) > 0 && r.view.context.HasExecutedAny(mark.events...)), nil
}
