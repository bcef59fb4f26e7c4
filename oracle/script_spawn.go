package oracle

import (
	"fmt"
	"maps"
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/workload"
)

// nestingLimit bounds the depth of an item, and so rejects one that contains itself.
const nestingLimit = 100

// callback is a top-level function with a private copy of its item, or with None for for_each_name.
type callback struct {
	function *starlark.Function
	item     starlark.Value
}

// addCallback returns a hash of its arguments, under which getCallback finds them.
func (s *script) addCallback(function *starlark.Function, item starlark.Value) string {
	hash := hashString(function.Position().String() + " " + item.String())
	if _, isKnown := s.callbacks.Load(hash); !isKnown {
		private := copyPlainData(item)
		private.Freeze()
		s.callbacks.Store(hash, &callback{function, private})
	}
	return hash
}

func (s *script) getCallback(hash string) *callback {
	value, _ := s.callbacks.Load(hash)
	found, _ := value.(*callback)
	return found
}

// checkCallback returns an error unless function can run as a task one level below the current one.
func (r *scriptRun) checkCallback(function *starlark.Function) error {
	if r.depth >= depthLimit {
		return &task.LimitError{Reason: fmt.Sprintf("for_each is nested more than %d levels deep", depthLimit), Source: r.getSource()}
	}
	if _, isKnown := r.topLevelFunctions.Load(function); isKnown {
		return nil
	}
	// Position identifies the function only if it captures nothing from a call.
	isGlobal := slices.Contains(slices.Collect(maps.Values(function.Globals())), starlark.Value(function))
	if !isGlobal || function.NumFreeVars() > 0 {
		return fmt.Errorf("function %s is not top-level: pass the values that it needs in the items", function.Name())
	}
	r.topLevelFunctions.Store(function, true)
	return nil
}

func (r *scriptRun) callForEach(arguments workload.Arguments) (starlark.Value, error) {
	var items starlark.Iterable
	var function *starlark.Function
	if err := arguments.Unpack("items", &items, "function", &function); err != nil {
		return nil, err
	}
	if err := r.checkCallback(function); err != nil {
		return nil, err
	}
	r.buffers.retainAll() // Items outlive the run.
	for item := range starlark.Elements(items) {
		if err := checkPlainData(item, nestingLimit); err != nil {
			return nil, fmt.Errorf("for_each: %w", err)
		}
		if r.thread.Steps += stepsPerCall; r.thread.Steps > stepLimit {
			return nil, r.newStepLimit()
		}
		r.view.context.Spawn(scriptPhase, encodeKey(itemTask, r.addCallback(function, item), r.depth+1))
	}
	return starlark.None, nil
}

func (r *scriptRun) callForEachName(arguments workload.Arguments) (starlark.Value, error) {
	var function *starlark.Function
	if err := r.beginRead(arguments, "function", &function); err != nil {
		return nil, err
	}
	if err := r.checkCallback(function); err != nil {
		return nil, err
	}
	directory, err := r.view.resolveKind(r.lastPath, disk.Directory)
	if err == nil {
		err = stripefs.SpawnForEachEntry(r.view.context, scriptPhase, encodeKey(nameTask, r.addCallback(function, starlark.None), r.depth+1), directory.ID)
	}
	return starlark.None, disk.WrapError("for_each_name", r.lastPath, err)
}

// checkPlainData returns an error unless the string form of value identifies it.
func checkPlainData(value starlark.Value, remainingDepth int) error {
	if remainingDepth == 0 {
		return fmt.Errorf("an item is nested more than %d levels deep", nestingLimit)
	}
	var elements []starlark.Value
	switch value := value.(type) {
	case starlark.NoneType, starlark.Bool, starlark.Int, starlark.Float, starlark.String, starlark.Bytes:
	case *starlark.List:
		elements = slices.Collect(value.Elements())
	case starlark.Tuple:
		elements = value
	case *starlark.Set:
		elements = slices.Collect(value.Elements())
	case *starlark.Dict:
		for _, pair := range value.Items() {
			elements = append(elements, pair...)
		}
	default:
		if value.Type() != "range" {
			return fmt.Errorf("an item holds a value of type %s, expected plain data", value.Type())
		}
	}
	for _, element := range elements {
		if err := checkPlainData(element, remainingDepth-1); err != nil {
			return err
		}
	}
	return nil
}

// copyPlainData returns a deep, mutable copy of a value that checkPlainData accepts.
func copyPlainData(value starlark.Value) starlark.Value {
	copyAll := func(elements []starlark.Value) []starlark.Value {
		for index, element := range elements {
			elements[index] = copyPlainData(element)
		}
		return elements
	}
	// Keys are immutable and hashable, so inserting one in a new container cannot fail.
	switch value := value.(type) {
	case *starlark.List:
		return starlark.NewList(copyAll(slices.Collect(value.Elements())))
	case starlark.Tuple:
		return starlark.Tuple(copyAll(slices.Clone(value)))
	case *starlark.Set:
		copied := starlark.NewSet(value.Len())
		for element := range value.Elements() {
			_ = copied.Insert(element)
		}
		return copied
	case *starlark.Dict:
		copied := starlark.NewDict(value.Len())
		for key, element := range value.Entries() {
			_ = copied.SetKey(key, copyPlainData(element))
		}
		return copied
	}
	return value
}
