//go:build amd64 || arm64

package capture

import (
	"path"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/trace"
)

// declareSync is declareStep for a sync. Like a slow one, a held sync covers only what had returned at its entry.
func (c *call) declareSync(op trace.Op, target operand, handleResult func(result int64)) {
	c.declareStep(op, target, handleResult)
	c.step.IsPureSync = true
}

func decodeFileSync(op trace.Op) func(*call) {
	return func(c *call) {
		if target := c.findOperand(firstDescriptor); target.isTraced() {
			c.declareSync(op, target, func(int64) { c.addFileEvent(target, trace.Event{Op: op}) })
		}
	}
}

// decodeSyncfs handles sync and syncfs. A descriptor in a traced directory syncs only that server, because each
// directory stands for a disk. Any other descriptor syncs the servers whose directories are on its file system.
func decodeSyncfs(c *call) {
	source := c.findOperand(firstDescriptor)
	sourcePath := ptrace.GetDescriptorPath(c.task.id, int32(c.getArgument(0)))
	ownServer := c.FindRoot(source.absolutePath).Server
	var targets []operand
	for _, root := range c.Roots {
		target := c.resolvePath(unix.AT_FDCWD, root, false)
		sharesDevice := ownServer == Untraced && c.getOriginalDevice(source, sourcePath) == c.getOriginalDevice(target, root)
		if c.name == "sync" || target.Server == ownServer || sharesDevice {
			targets = append(targets, target)
		}
	}
	if len(targets) > 0 {
		c.declareSync(trace.Syncfs, targets[0], func(int64) {
			for _, target := range targets {
				c.addFileEvent(target, trace.Event{Op: trace.Syncfs})
			}
		})
	}
}

// getOriginalDevice returns the result of ReadFileSystemDevice that target, which is at filePath, has in the baseline.
func (t *tracer) getOriginalDevice(target operand, filePath string) uint64 {
	for ancestor := target.absolutePath; t.Rerun != nil && len(ancestor) > 1; ancestor = path.Dir(ancestor) {
		if device, isPrivate := t.Rerun.Devices[ancestor]; isPrivate {
			return device
		}
	}
	device, _ := ReadFileSystemDevice(filePath) // The task's call fails likewise.
	return device
}

// decodeMsync handles msync. Linux syncs only a shared mapping of a descriptor that is open for writing.
func decodeMsync(c *call) {
	if ranges := c.listMappedRanges(); len(ranges) > 0 && c.getArgument(2)&unix.MS_SYNC != 0 {
		c.declareSync(trace.Fdatasync, ranges[0].target, func(int64) {
			for _, part := range ranges {
				if part.isFileWritable {
					c.addFileEvent(part.target, trace.Event{Op: trace.Fdatasync, Offset: part.offset, Length: part.length})
				}
			}
		})
	}
}
