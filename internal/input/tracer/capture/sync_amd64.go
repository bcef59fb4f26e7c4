package capture

import (
	"fmt"
	"os"
	"path"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/trace"
)

// declareSync is declareStep for a sync. Like a slow one, a held sync covers only what had returned at its entry.
func (c *call) declareSync(op trace.Op, target operand, handleResult func(result int64)) {
	c.declareStep(op, target, handleResult)
	c.isPureSync = true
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
	ownServer := c.FindRoot(source.absolutePath).Server
	var targets []operand
	for _, root := range c.Roots {
		target := c.resolvePath(unix.AT_FDCWD, root, false)
		sharesDevice := ownServer == Untraced && c.getOriginalDevice(source) == c.getOriginalDevice(target)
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

// getOriginalDevice returns the device that target has in the baseline.
func (t *tracer) getOriginalDevice(target operand) uint64 {
	for ancestor := target.absolutePath; t.Rerun != nil && len(ancestor) > 1; ancestor = path.Dir(ancestor) {
		if device, isPrivate := t.Rerun.Devices[ancestor]; isPrivate {
			return device
		}
	}
	return target.Dev
}

const sharedMappingChange = "a shared writable mapping"

func decodeMmap(c *call) {
	if flags := c.getArgument(3); flags&unix.MAP_SHARED == 0 || flags&unix.MAP_ANONYMOUS != 0 {
		return
	}
	target := c.findDescriptor(c.getArgument(4))
	if c.hasSharedMapping = c.hasSharedMapping || target.isTraced(); c.getArgument(2)&unix.PROT_WRITE != 0 {
		c.rejectChange(sharedMappingChange, target)
	}
}

// mappedRange is a part of a shared mapping of a traced file.
type mappedRange struct {
	target         operand
	offset, length int64
	// isFileWritable is whether the mapped descriptor was open for writing.
	isFileWritable bool
}

func (c *call) listMappings() (mappings []*procfs.ProcMap) {
	information, err := procfs.NewProc(c.task.id)
	if err == nil {
		mappings, err = information.ProcMaps()
	}
	c.checkAccess(err)
	return mappings
}

// listMappedRanges returns the ranges within the address and the length in the first two arguments.
func (c *call) listMappedRanges() (ranges []mappedRange) {
	if !c.hasSharedMapping {
		return nil
	}
	const pageMask = trace.PageSize - 1
	for _, mapping := range c.listMappings() {
		start := max(mapping.StartAddr, uintptr(c.getArgument(0)))
		end := min(mapping.EndAddr, uintptr(c.getArgument(0)+c.getArgument(1)+pageMask)&^pageMask)
		if start >= end || !mapping.Perms.Shared {
			continue
		}
		linkPath := fmt.Sprintf("%s/map_files/%x-%x", ptrace.GetTaskDirectory(c.task.id), mapping.StartAddr, mapping.EndAddr)
		filePath, _ := os.Readlink(linkPath) // Another thread may have removed the mapping.
		filePath = strings.TrimSuffix(filePath, deletedSuffix)
		target := operand{c.LocatePath(filePath), fileStatus{Ino: mapping.Inode}, filePath}
		if target.isTraced() {
			target.Dev = readStatus(c.Roots[target.Server]).Dev // On btrfs, that of the mapping differs.
			offset, isFileWritable := mapping.Offset+int64(start-mapping.StartAddr), readLinkStatus(linkPath).Mode&0o200 != 0
			ranges = append(ranges, mappedRange{target, offset, int64(end - start), isFileWritable})
		}
	}
	return ranges
}

func decodeMprotect(c *call) {
	if c.getArgument(2)&unix.PROT_WRITE != 0 {
		for _, part := range c.listMappedRanges() {
			c.rejectChange(sharedMappingChange, part.target)
		}
	}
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
