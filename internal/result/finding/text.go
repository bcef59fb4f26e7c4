package finding

import (
	"fmt"
	"strings"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// formatSubject returns the end of a title, which tells equal mistakes in different code apart.
func formatSubject(g *persistence.Graph, o ordering) string {
	_, s := selectFaultySide(g, o)
	switch {
	case s.event == nil || o.layer == task.Filesystem:
		return ""
	case o.layer == task.Application && s.Path != "":
		return " (" + findConstantNames(g.Trace).getPattern(newNameHistory(g.Trace).getFinalPath(s)) + ")"
	case o.libraryFunction != "":
		return " (" + o.libraryFunction + ")"
	case o.layer == task.Checkpoint && s.call != nil && s.call.Parent == trace.None && o.first.Function != "":
		return " (" + o.first.Function + ")"
	case s.Function != "":
		return " (" + s.Function + ")"
	}
	return ""
}

// formatTitle returns a title that, like the ID, names no line.
func formatTitle(damage string, o ordering) string {
	first, second := o.first.getName(o.layer), o.second.getName(o.layer)
	var condition string
	switch {
	case o.first.event == nil && o.second.event == nil:
		condition = "at every crash point"
	case o.first.event == nil:
		condition = "if a crash comes before " + second
	case o.second.event == nil && o.kind == report.Atomicity:
		condition = "after " + first + ", even if the run completes"
	case o.second.event == nil:
		condition = "if " + first + " is lost"
	case o.kind == report.Order && first == second:
		condition = fmt.Sprintf("if one %s persists before another", first)
	case o.kind == report.Order:
		condition = fmt.Sprintf("if %s persists before %s", second, first)
	case o.kind == report.Durability && o.second.event.Op == trace.Mark:
		condition = fmt.Sprintf("if %s is lost after success was reported", first)
	case o.kind == report.Durability:
		condition = fmt.Sprintf("if %s is lost after %s returned", first, second)
	case o.isWithinOneCall():
		condition = fmt.Sprintf("if only part of %s persists", first)
	default:
		condition = fmt.Sprintf("if a crash comes between %s and %s", first, second)
	}
	return damage + " " + condition
}

// isDiskLevel reports whether the developer of layer sees the disk call instead of a client call.
func (s side) isDiskLevel(layer task.Layer) bool {
	return s.Server != "" && (s.call == nil || layer == task.Filesystem)
}

// getName returns the name of the operation for a title.
func (s side) getName(layer task.Layer) string {
	if s.isDiskLevel(layer) && (s.call != nil || layer == task.Filesystem && s.diskFunction != "") {
		return s.DiskCall + " in " + s.diskFunction[strings.LastIndexByte(s.diskFunction, '.')+1:]
	}
	return s.Call
}

// describeSide returns a noun phrase with the operation, its path and its source line.
func (s side) describeSide(layer task.Layer) string {
	switch {
	case s.event == nil:
		return "the " + s.Source
	case s.isDiskLevel(layer) && s.event.Op == trace.Write:
		return fmt.Sprintf("the write at offset %d of %s on %s (%s)", s.event.Offset, s.DiskPath, s.Server, s.DiskSource)
	case s.isDiskLevel(layer):
		return fmt.Sprintf("the %s of %s on %s (%s)", s.DiskCall, s.DiskPath, s.Server, s.DiskSource)
	case s.Call == "mark":
		return fmt.Sprintf("the mark %q (%s)", s.Path, s.Source)
	case s.Path == "":
		return fmt.Sprintf("the %s (%s)", s.Call, s.Source)
	}
	return fmt.Sprintf("the %s of %s (%s)", s.Call, s.Path, s.Source)
}

// getNewPath returns the destination of a rename or link, at the level of Path.
func (s side) getNewPath() string {
	if s.call != nil {
		return s.call.NewPath
	}
	return s.event.NewPath
}
