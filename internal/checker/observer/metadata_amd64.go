package observer

import (
	"bytes"
	"errors"
	"maps"
	"path"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/trace"
)

// The real times, inode numbers, block counts and directory sizes depend on the file system and on the images that it held before.

const (
	blocksPerPage = trace.PageSize / 512
	// reversedTimesEnd is in the year 2001.
	reversedTimesEnd = 1_000_000_000
	// firstInodeNumber is above the numbers of the checker's other files, and exact as a float64. sitecustomize.py has it too.
	firstInodeNumber = 1 << 52
)

// assignTimes gives each inode of the image, in the order of ordered, its own second and number.
func assignTimes(imageDirectory string, ordered []*input, request Request) error {
	end := time.Now().Unix() - 1
	if request.ReversesTimes {
		end = reversedTimesEnd
		slices.Reverse(ordered)
	}
	newerCount := slices.IndexFunc(ordered, func(target *input) bool { return request.NewestPath != "" && target.path == request.NewestPath }) + 1
	for index, target := range slices.Concat(ordered[newerCount:], ordered[:newerCount]) {
		target.time.Sec, target.inodeNumber = end-int64(len(ordered)-index), firstInodeNumber+uint64(index)
		times := []unix.Timespec{target.time, target.time}
		if err := unix.UtimesNanoAt(unix.AT_FDCWD, imageDirectory+target.path, times, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return err
		}
	}
	return nil
}

// listTimedPaths returns Run.TimedPaths and Run.TimedAncestors.
func (i *inputs) listTimedPaths() (timedPaths, ancestors []string) {
	paths := map[string]bool{}
	for _, target := range i.byInode {
		if target.isStatusRead {
			paths[target.path] = true
		}
	}
	for _, descendant := range slices.Collect(maps.Keys(paths)) {
		for descendant != "/" {
			if descendant = path.Dir(descendant); paths[descendant] {
				ancestors = append(ancestors, descendant)
			}
			delete(paths, descendant)
		}
	}
	slices.Sort(ancestors)
	return slices.Sorted(maps.Keys(paths)), ancestors
}

func countPages(size int64) int64 { return (size + trace.PageSize - 1) / trace.PageSize }

// recordFieldReport reports whether filePath is one of the paths with which an interpreter reports its uses of a status.
func (c *call) recordFieldReport(filePath string) bool {
	switch filePath {
	case FieldReportsPath:
		c.owner.reportsFieldUses = true
	case UsedBlocksPath:
		c.usesBlocks = c.usesBlocks || c.isTouched
	case UsedTimesPath:
		c.usesTimes = c.usesTimes || c.isTouched
	case LoadedTimesPath:
		c.mayUseTimes = true
	default:
		return false
	}
	return true
}

// handleStatus returns the handler of a call that resolve interprets, and that fills the buffer in argument bufferIndex.
func handleStatus(resolve func(*call), bufferIndex int) func(*call) {
	return func(c *call) {
		if resolve(c); c.file.target == nil || c.file.target.isOutput {
			return
		}
		c.file.target.isStatusRead = true
		c.mayUseTimes = c.mayUseTimes || !c.owner.reportsFieldUses
		if mask := c.getArgument(3); c.registers.Orig_rax == unix.SYS_STATX && mask&unix.STATX_UID == 0 { // Otherwise it asks for all fields.
			c.usesTimes = c.usesTimes || mask&(unix.STATX_ATIME|unix.STATX_MTIME|unix.STATX_CTIME|unix.STATX_BTIME) != 0
		}
		c.handleReturn = func(registers *unix.PtraceRegs) error {
			switch address := c.getArgument(bufferIndex); {
			case registers.Rax != 0:
				return nil
			case c.registers.Orig_rax == unix.SYS_STATX:
				return c.editExtendedStatus(address)
			default:
				return c.editStatus(address)
			}
		}
	}
}

func (c *call) editStatus(address uint64) error {
	var watchCount func()
	err := editMemory(c, address, func(status *unix.Stat_t) {
		status.Blocks, watchCount = c.countBlocks(status.Mode, status.Size, address+uint64(unsafe.Offsetof(status.Blocks)))
		status.Size, status.Ctim = getVisibleSize(status.Mode, status.Size), status.Mtim
		status.Ino = c.file.target.inodeNumber
	})
	if watchCount != nil {
		watchCount()
	}
	return err
}

func (c *call) editExtendedStatus(address uint64) error {
	var watchCount func()
	err := editMemory(c, address, func(status *unix.Statx_t) {
		var blockCount int64
		if c.getArgument(3)&unix.STATX_BLOCKS != 0 {
			blockCount, watchCount = c.countBlocks(uint32(status.Mode), int64(status.Size), address+uint64(unsafe.Offsetof(status.Blocks)))
		}
		status.Size, status.Blocks = uint64(getVisibleSize(uint32(status.Mode), int64(status.Size))), uint64(blockCount)
		status.Ctime, status.Btime = status.Mtime, status.Mtime
		status.Ino = c.file.target.inodeNumber
		if status.Mask&unix.STATX_MTIME == 0 { // The kernel omits the times that were not requested.
			status.Btime.Sec = c.file.target.time.Sec
		}
	})
	if watchCount != nil {
		watchCount()
	}
	return err
}

// editMemory applies edit to the value at address in the task of c.
func editMemory[Value any](c *call, address uint64, edit func(*Value)) error {
	value := new(Value)
	data := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	if copy(data, c.readMemory(address, len(data))) < len(data) {
		return nil
	}
	edit(value)
	return ptrace.WriteMemory(c.taskID, address, data)
}

func getVisibleSize(mode uint32, realSize int64) int64 {
	if mode&unix.S_IFMT == unix.S_IFDIR {
		return trace.PageSize
	}
	return realSize
}

// countBlocks returns the block count of c.file that the checker sees at address. watchCount is that of prepareBlockCount.
func (c *call) countBlocks(mode uint32, realSize int64, address uint64) (blockCount int64, watchCount func()) {
	switch {
	case mode&unix.S_IFMT == unix.S_IFDIR:
		return blocksPerPage, nil
	case mode&unix.S_IFMT != unix.S_IFREG || realSize == 0:
		return 0, nil
	}
	needsExactCount, watchCount := c.prepareBlockCount(address)
	if !needsExactCount {
		return countPages(realSize) * blocksPerPage, watchCount
	}
	target := c.file.target
	c.addRead(target, 0, image.WholeLength)
	c.scanPages(c.file, nil)
	holeCount := countPages(target.size) - target.dataPageCount
	return max(countPages(realSize)-holeCount, 0) * blocksPerPage, nil
}

// scanPages sets the dataPageCount of a regular file, once. It calls visitZeroPage, unless nil, for each allocated page of zeros.
func (s *server) scanPages(file resolution, visitZeroPage func(offset int64)) {
	target := file.target
	if target.isScanned && visitZeroPage == nil {
		return
	}
	descriptor, err := unix.Open(file.absolutePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil { // The checker has removed its own permission.
		return
	}
	defer unix.Close(descriptor)
	var zeroPage [trace.PageSize]byte
	var dataPageCount int64
	for offset, length := int64(0), 1; length > 0; {
		if offset, err = unix.Seek(descriptor, offset, unix.SEEK_DATA); err != nil {
			break
		}
		offset -= offset % trace.PageSize
		length, _ = unix.Pread(descriptor, s.scanBuffer[:], offset)
		for page := range slices.Chunk(s.scanBuffer[:max(length, 0)], trace.PageSize) {
			if !bytes.Equal(page, zeroPage[:len(page)]) {
				dataPageCount++
			} else if visitZeroPage != nil {
				visitZeroPage(offset)
			}
			offset += trace.PageSize
		}
	}
	if !target.isScanned {
		target.isScanned, target.dataPageCount = true, dataPageCount
	}
}

// punchZeroPages makes the holes of a regular file a function of its content, before the checker seeks one.
func (c *call) punchZeroPages(file resolution) {
	if file.target.isPunched || file.target.isDirectory || file.target.isOutput {
		return
	}
	file.target.isPunched = true
	descriptor, err := unix.Open(file.absolutePath, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	var status unix.Stat_t
	err = unix.Fstat(descriptor, &status)
	c.scanPages(file, func(offset int64) {
		err = errors.Join(err, unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, trace.PageSize))
	})
	if err == nil { // Otherwise the file system has no holes, and the file is unchanged.
		_ = unix.UtimesNano(file.absolutePath, []unix.Timespec{status.Atim, status.Mtim})
	}
}
