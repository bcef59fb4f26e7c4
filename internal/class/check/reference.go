package check

import (
	"maps"
	"strconv"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// The amounts of work that take about 1 µs. A check parses the text that it reads.
const stepsPerCost, textBytesPerCost, sha256BytesPerCost = 30, 256, 1500

// runReference is task.Phase.RunReference. It runs a task in the stock interpreter.
func (c *Check) runReference(context task.Context, key string) (cost int64, err error) {
	interpreted := &run{Check: c, isReference: true}
	err = c.runTaskWith(interpreted, context, interpretedPrefix+strings.TrimPrefix(key, interpretedPrefix))
	return interpreted.cost, err
}

// readCachedFile is view.ReadFile as one query. The audit then reads a file again only in a state in which it differs.
func (r *run) readCachedFile(view fsview.View, path string, offset, length int64) (string, error) {
	key := "check.read/" + strconv.FormatInt(offset, 10) + "+" + strconv.FormatInt(length, 10) + "/" + path
	data, err := view.Context.Evaluate(key, func(context task.Context) (string, error) {
		return view.WithContext(context).ReadFile(path, offset, length)
	})
	if prefix := data[:min(len(data), 32)]; utf8.ValidString(prefix) && strings.Trim(prefix, prefix[:min(len(prefix), 1)]) != "" {
		r.cost += int64(len(data) / textBytesPerCost)
	}
	r.chargeAccumulation(len(data))
	return data, err
}

// referenceModule is ioModule with a charge for the bytes of io.sha256.
var referenceModule = func() *starlarkstruct.Module {
	name, members := checksum.SHA256.String(), maps.Clone(ioModule.Members)
	members[name] = starlark.NewBuiltin(name,
		func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
			for _, data := range arguments {
				thread.Local(interpreterLocalName).(*interpreter).run.cost += int64(starlark.Len(data) / sha256BytesPerCost)
			}
			return ioModule.Members[name].(*starlark.Builtin).CallInternal(thread, arguments, keywords)
		})
	return &starlarkstruct.Module{Name: ioModule.Name, Members: members}
}()
