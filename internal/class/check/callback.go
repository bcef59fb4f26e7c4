package check

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/fsview"
)

// nestingLimit bounds the depth of an item, and so rejects one that contains itself.
const nestingLimit = 100

// indexGlobalFunctions returns a distinct name for each function that is the value of a global. A source
// position would not do: one def in a factory makes a function per call.
func indexGlobalFunctions(loaded *script.Script) map[*starlark.Function]string {
	names := map[*starlark.Function]string{}
	for _, module := range loaded.Modules {
		for _, name := range module.Globals.Keys() {
			if function, isFunction := module.Globals[name].(*starlark.Function); isFunction {
				names[function] = module.Syntax.Path + "\x00" + name
			}
		}
	}
	return names
}

// invocation is a call of function that runs as a task.
type invocation struct {
	function *starlark.Function
	// item is a frozen, private copy of the second argument. It is nil for check, and for a callback
	// of for_each_name, whose task key ends with the name.
	item starlark.Value
	// depth is the number of enclosing calls of for_each and for_each_name.
	depth int
	// isSequential marks the task with sequentialKey.
	isSequential bool
}

// mayMutateItem reports whether function may change a container that it receives. A task would change only its own copy, so
// for_each calls such a function directly.
func (c *Check) mayMutateItem(function *starlark.Function) bool {
	if known, isKnown := c.mutatingFunctions.Load(function); isKnown {
		return known.(bool)
	}
	mayMutate := slices.ContainsFunc(c.loaded.Modules, renamesBuiltin) ||
		slices.ContainsFunc(c.loaded.ListReachableStatements(&syntax.Ident{Name: function.Name()}), mayMutateOuterValue)
	c.mutatingFunctions.Store(function, mayMutate)
	return mayMutate
}

func holdsContainer(item starlark.Value) bool {
	switch item := item.(type) {
	case *starlark.List, *starlark.Dict, *starlark.Set:
		return true
	case starlark.Tuple:
		return slices.ContainsFunc(item, holdsContainer)
	}
	return false
}

// addInvocation returns the key of the task that runs call.
func (c *Check) addInvocation(call invocation) (string, error) {
	identity := fmt.Sprintf("%s %d", c.functionNames[call.function], call.depth)
	if call.item != nil {
		if err := validatePlainData(call.item, nestingLimit); err != nil {
			return "", fmt.Errorf("for_each: %w", err)
		}
		identity += " " + call.item.String()
	}
	key := invocationTask + fsview.HashString(identity)
	if _, isKnown := c.tasks.Load(key); !isKnown {
		if call.item != nil {
			call.item = copyPlainData(call.item)
			call.item.Freeze()
		}
		c.tasks.Store(key, call)
	}
	return key, nil
}

// validatePlainData returns an error unless the string form of value identifies it.
func validatePlainData(value starlark.Value, remainingDepth int) error {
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
		if err := validatePlainData(element, remainingDepth-1); err != nil {
			return err
		}
	}
	return nil
}

// copyPlainData returns a deep, mutable copy of a value that validatePlainData accepts.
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
