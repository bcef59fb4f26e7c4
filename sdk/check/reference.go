package check

import (
	"strconv"
	"strings"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// stepsPerCost is the number of interpreter steps that take about 1 µs.
const stepsPerCost = 40

// runReference is task.Phase.RunReference. It runs a task in the stock interpreter.
func (c *Check) runReference(context task.Context, key string) (cost int64, err error) {
	interpreted := &run{Check: c, cachesReads: true}
	err = c.runTaskWith(interpreted, context, interpretedPrefix+strings.TrimPrefix(key, interpretedPrefix))
	return interpreted.stepCount / stepsPerCost, err
}

// readCachedFile is view.ReadFile as one query. The audit then reads a file again only in a state in which it differs.
func readCachedFile(view fsview.View, path string, offset, length int64) (string, error) {
	key := "check.read/" + strconv.FormatInt(offset, 10) + "+" + strconv.FormatInt(length, 10) + "/" + path
	return view.Context.Evaluate(key, func(context task.Context) (string, error) {
		return view.WithContext(context).ReadFile(path, offset, length)
	})
}
