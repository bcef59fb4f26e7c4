package check

import (
	"fmt"
	"math"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/base/codec"
)

// maximumItemLength is the length of the string form above which an item is not sent to another worker.
const maximumItemLength = 256 << 10

// exportedInvocation is an invocation that is independent of the process.
type exportedInvocation struct {
	// FunctionName is a value of Check.functionNames, and Item is empty or the string form of the item.
	FunctionName, Item string
	Depth              int
}

// exportTask is task.Phase.ExportTask. An expectation is not portable, because sending its data costs more than comparing it.
func (c *Check) exportTask(key string) (state string, isPortable bool) {
	stored, _ := c.tasks.Load(strings.TrimPrefix(key, interpretedPrefix)[:taskKeyLength])
	call, isInvocation := stored.(invocation)
	if !isInvocation || call.isSequential {
		return "", call.isSequential
	}
	exported := exportedInvocation{FunctionName: c.functionNames[call.function], Depth: call.depth}
	if call.item != nil {
		exported.Item = call.item.String()
	}
	if len(exported.Item) > maximumItemLength {
		return "", false
	}
	state = string(codec.MustMarshal(exported))
	return state, c.importTask(key, state) == nil // A string with invalid UTF-8 has no literal.
}

// importTask is task.Phase.ImportTask.
func (c *Check) importTask(key, state string) (err error) {
	if strings.TrimPrefix(key, interpretedPrefix) == sequentialKey {
		return nil
	}
	var exported exportedInvocation
	if err := codec.Unmarshal([]byte(state), &exported); err != nil {
		return err
	}
	call := invocation{depth: exported.Depth}
	for function, name := range c.functionNames {
		if name == exported.FunctionName {
			call.function = function
		}
	}
	if exported.Item != "" {
		constants := starlark.StringDict{"inf": starlark.Float(math.Inf(1)), "nan": starlark.Float(math.NaN())}
		call.item, err = starlark.EvalOptions(&syntax.FileOptions{Set: true}, new(starlark.Thread), "item", exported.Item, constants)
		if err != nil {
			return err
		}
	}
	importedKey, err := c.addInvocation(call)
	if err == nil && !strings.HasPrefix(strings.TrimPrefix(key, interpretedPrefix), importedKey) {
		err = fmt.Errorf("the call of %q with the item %.80s has another key", exported.FunctionName, exported.Item)
	}
	return err
}
