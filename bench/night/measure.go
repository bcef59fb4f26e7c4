package night

import (
	"fmt"
	"strings"

	"go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
	"go.starlark.net/syntax"
)

// Size is the amount of traced I/O of a workload.
type Size struct {
	// CallCount includes the I/O calls that the checkpoint library makes.
	CallCount int `json:"call_count"`
	ByteCount int `json:"byte_count"`
}

// measurer runs a script's run function without a file system, and counts its I/O.
type measurer struct {
	size Size
	// filler backs all data values, so that a dry run copies no data.
	filler string
}

func (m *measurer) measureScript(script string) (Size, error) {
	m.size = Size{}
	thread := &starlark.Thread{}
	globals, err := starlark.ExecFileOptions(&syntax.FileOptions{While: true, Set: true}, thread, "workload.star", script, starlark.StringDict{"json": json.Module})
	if err != nil {
		return Size{}, err
	}
	ranks, err := starlark.AsInt32(globals["ranks"])
	if err != nil {
		return Size{}, fmt.Errorf("ranks: %w", err)
	}
	for rank := range ranks {
		if _, err := starlark.Call(thread, globals["run"], starlark.Tuple{m.newIO(rank), starlark.MakeInt(rank)}, nil); err != nil {
			return Size{}, err
		}
	}
	return m.size, nil
}

func (m *measurer) newIO(rank int) starlark.Value {
	members := starlark.StringDict{}
	define := func(name string, callCount int, function func(arguments starlark.Tuple) (starlark.Value, error)) {
		members[name] = starlark.NewBuiltin(name, func(_ *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
			m.size.CallCount += callCount
			return function(arguments)
		})
	}
	returnZero := func(starlark.Tuple) (starlark.Value, error) { return starlark.MakeInt(0), nil }
	countBytes := func(arguments starlark.Tuple) (starlark.Value, error) {
		m.size.ByteCount += starlark.Len(arguments[2])
		return starlark.None, nil
	}
	for _, name := range []string{"mkdir", "rmdir", "create", "open", "close", "truncate", "fsync", "fsync_dir", "rename", "unlink"} {
		define(name, 1, returnZero)
	}
	for _, name := range []string{"barrier", "mark", "crc32", "crc32c"} {
		define(name, 0, returnZero)
	}
	define("sha256", 0, func(starlark.Tuple) (starlark.Value, error) { return starlark.String(strings.Repeat("0", 64)), nil })
	define("exists", 0, func(starlark.Tuple) (starlark.Value, error) { return starlark.True, nil })
	define("attempt", 1, func(starlark.Tuple) (starlark.Value, error) {
		if rank > 0 { // Rank 0 wins every race.
			return starlark.String("file exists"), nil
		}
		return starlark.None, nil
	})
	define("write", 1, countBytes)
	define("read", 1, m.getData)
	define("pattern", 0, m.getData)
	members["checkpoint"] = starlark.NewBuiltin("checkpoint", func(_ *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
		var directory, data starlark.Value
		var step, keep int
		var layout string
		if err := starlark.UnpackArgs("checkpoint", arguments, keywords, "directory", &directory, "step", &step, "data", &data, "layout", &layout, "keep", &keep); err != nil {
			return nil, err
		}
		m.size.CallCount += countCheckpointCalls(rank, step, keep, layout == "shared-file")
		return countBytes(arguments)
	})
	return &starlarkstruct.Module{Name: "io", Members: members}
}

// countCheckpointCalls returns one rank's share of the I/O calls of a checkpoint in a top-level
// directory. Steps are numbered from 1.
func countCheckpointCalls(rank, step, keep int, isSharedFile bool) int {
	callCount := 4 // open or create, write, fsync, close
	if step > keep && !isSharedFile {
		callCount++ // unlink of an old file
	}
	if rank > 0 {
		return callCount
	}
	callCount += 10 // mkdir, 4 fsync_dir, and 5 calls that replace the manifest
	if step == 1 || step > keep {
		callCount++ // mkdir of the top-level directory, or rmdir of an old step
	}
	if isSharedFile {
		callCount += 2 // create, close
		if step > keep {
			callCount++ // unlink of the old file
		}
	}
	return callCount
}

// getData returns bytes whose length is the last argument.
func (m *measurer) getData(arguments starlark.Tuple) (starlark.Value, error) {
	length, err := starlark.AsInt32(arguments[len(arguments)-1])
	if err != nil {
		return nil, err
	}
	if length > len(m.filler) {
		m.filler = strings.Repeat("x", 2*length)
	}
	return starlark.Bytes(m.filler[:length]), nil
}
