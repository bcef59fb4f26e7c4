package observer

import (
	"encoding/binary"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
)

const (
	// lastKnownCall is the highest number up to which a call without a handler reveals nothing about a file.
	lastKnownCall = unix.SYS_MSEAL
)

// pathUse is a set of flags that describe what a call does with the file that it names.
type pathUse uint16

const (
	follows pathUse = 1 << iota
	readsStatus
	readsAttributes
	readsContent
	// modifies covers any change to the file or its name.
	modifies
	// removes can delete the file, and fails on a directory with entries.
	removes
	opens
	executes
	// allocates can need space for another file.
	allocates
)

// noArgument is the index of an argument that a call does not have.
const noArgument = -1

// handlers has the system calls that can reveal or change something about a file, or exhaust a resource. A write records
// no access, because opening a file for writing already counts as a change.
var handlers = map[uint64]func(*call){
	unix.SYS_OPEN:    func(c *call) { c.usePath(noArgument, 0, getOpenUse(c.getArgument(1))) },
	unix.SYS_OPENAT:  func(c *call) { c.usePath(0, 1, getOpenUse(c.getArgument(2))) },
	unix.SYS_OPENAT2: (*call).openWithOptions,
	unix.SYS_CREAT:   handlePath(follows | modifies),

	unix.SYS_ACCESS:            handlePath(follows),
	unix.SYS_FACCESSAT:         handlePathAt(follows, noArgument),
	unix.SYS_FACCESSAT2:        handlePathAt(follows, 3),
	unix.SYS_CHDIR:             handlePath(follows),
	unix.SYS_STATFS:            handlePath(follows),
	unix.SYS_READLINK:          handlePath(0),
	unix.SYS_READLINKAT:        handlePathAt(0, noArgument),
	unix.SYS_NAME_TO_HANDLE_AT: handlePathAt(follows, noArgument),
	unix.SYS_INOTIFY_ADD_WATCH: func(c *call) { c.usePath(noArgument, 1, follows) },
	unix.SYS_EXECVE:            handlePath(follows | readsContent | executes),
	unix.SYS_EXECVEAT:          handlePathAt(follows|readsContent|executes, 4),

	unix.SYS_STAT:       handleStatus(handlePath(follows|readsStatus), 1),
	unix.SYS_LSTAT:      handleStatus(handlePath(readsStatus), 1),
	unix.SYS_FSTAT:      handleStatus(handleDescriptor(0, readsStatus), 1),
	unix.SYS_NEWFSTATAT: handleStatus(handlePathAt(follows|readsStatus, 3), 2),
	unix.SYS_STATX:      handleStatus(handlePathAt(follows|readsStatus, 2), 4),
	unix.SYS_GETXATTR:   handlePath(follows | readsAttributes),
	unix.SYS_LISTXATTR:  handlePath(follows | readsAttributes),
	unix.SYS_LGETXATTR:  handlePath(readsAttributes),
	unix.SYS_LLISTXATTR: handlePath(readsAttributes),
	unix.SYS_FGETXATTR:  handleDescriptor(0, readsAttributes),
	unix.SYS_FLISTXATTR: handleDescriptor(0, readsAttributes),
	unix.SYS_GETDENTS:   func(c *call) { c.addAccess(c.findDescriptorInput(0), image.Access{Kind: image.ListingAccess}) },
	unix.SYS_GETDENTS64: (*call).listDirectory,

	unix.SYS_READ:             handleRead(false, noArgument),
	unix.SYS_PREAD64:          handleRead(false, 3),
	unix.SYS_READV:            handleRead(true, noArgument),
	unix.SYS_PREADV:           handleRead(true, 3),
	unix.SYS_PREADV2:          handleRead(true, 3),
	unix.SYS_LSEEK:            (*call).seekFile,
	unix.SYS_MMAP:             (*call).mapFile,
	unix.SYS_MREMAP:           (*call).widenMappings,
	unix.SYS_REMAP_FILE_PAGES: (*call).widenMappings,
	unix.SYS_SENDFILE:         handleDescriptor(1, readsContent|allocates),
	unix.SYS_SPLICE:           handleDescriptor(0, readsContent|allocates),
	unix.SYS_COPY_FILE_RANGE:  handleDescriptor(0, readsContent|allocates),
	unix.SYS_FALLOCATE:        handleDescriptor(0, readsContent|allocates),
	unix.SYS_CACHESTAT:        handleDescriptor(0, readsContent),
	unix.SYS_IOCTL:            (*call).controlDevice,

	unix.SYS_MKDIR:     handlePath(modifies),
	unix.SYS_MKDIRAT:   handlePathAt(modifies, noArgument),
	unix.SYS_MKNOD:     handlePath(modifies),
	unix.SYS_MKNODAT:   handlePathAt(modifies, noArgument),
	unix.SYS_SYMLINK:   func(c *call) { c.usePath(noArgument, 1, modifies) },
	unix.SYS_SYMLINKAT: func(c *call) { c.usePath(1, 2, modifies) },
	unix.SYS_UNLINK:    handlePath(modifies | removes),
	unix.SYS_RMDIR:     handlePath(modifies | removes),
	unix.SYS_UNLINKAT:  handlePathAt(modifies|removes, noArgument),
	unix.SYS_LINK:      handleTwoPaths(modifies),
	unix.SYS_LINKAT:    handleTwoPathsAt(follows | modifies),
	unix.SYS_RENAME:    handleTwoPaths(modifies | removes),
	unix.SYS_RENAMEAT:  handleTwoPathsAt(modifies | removes),
	unix.SYS_RENAMEAT2: handleTwoPathsAt(modifies | removes),

	unix.SYS_TRUNCATE:     handlePath(follows | modifies),
	unix.SYS_CHMOD:        handlePath(follows | modifies),
	unix.SYS_FCHMOD:       handleDescriptor(0, modifies),
	unix.SYS_FCHMODAT:     handlePathAt(follows|modifies, noArgument),
	unix.SYS_FCHMODAT2:    handlePathAt(follows|modifies, 3),
	unix.SYS_CHOWN:        handlePath(follows | modifies),
	unix.SYS_LCHOWN:       handlePath(modifies),
	unix.SYS_FCHOWN:       handleDescriptor(0, modifies),
	unix.SYS_FCHOWNAT:     handlePathAt(follows|modifies, 4),
	unix.SYS_UTIME:        handlePath(follows | modifies),
	unix.SYS_UTIMES:       handlePath(follows | modifies),
	unix.SYS_FUTIMESAT:    handlePathAt(follows|modifies, noArgument),
	unix.SYS_UTIMENSAT:    handlePathAt(follows|modifies, 3),
	unix.SYS_SETXATTR:     handlePath(follows | modifies | readsAttributes),
	unix.SYS_REMOVEXATTR:  handlePath(follows | modifies | readsAttributes),
	unix.SYS_LSETXATTR:    handlePath(modifies | readsAttributes),
	unix.SYS_LREMOVEXATTR: handlePath(modifies | readsAttributes),
	unix.SYS_FSETXATTR:    handleDescriptor(0, modifies|readsAttributes),
	unix.SYS_FREMOVEXATTR: handleDescriptor(0, modifies|readsAttributes),

	unix.SYS_WRITE:     (*call).writeData,
	unix.SYS_WRITEV:    (*call).writeData,
	unix.SYS_PWRITE64:  (*call).markAllocating,
	unix.SYS_PWRITEV:   (*call).markAllocating,
	unix.SYS_PWRITEV2:  (*call).markAllocating,
	unix.SYS_FTRUNCATE: (*call).markAllocating,
	unix.SYS_FSYNC:     (*call).markAllocating,
	unix.SYS_FDATASYNC: (*call).markAllocating,
	unix.SYS_FORK:      (*call).markAllocating,
	unix.SYS_VFORK:     (*call).markAllocating,
	unix.SYS_CLONE:     (*call).markAllocating,
	unix.SYS_CLONE3:    (*call).markAllocating,

	unix.SYS_BIND:    (*call).bindSocket,
	unix.SYS_LISTEN:  func(c *call) { c.hasListener = true },
	unix.SYS_CONNECT: (*call).connectSocket,

	// These pass memory to another process without a load.
	unix.SYS_SENDTO:       (*call).recordSentCounts,
	unix.SYS_SENDMSG:      (*call).recordSentCounts,
	unix.SYS_SENDMMSG:     (*call).recordSentCounts,
	unix.SYS_VMSPLICE:     (*call).recordSentCounts,
	unix.SYS_MSGSND:       (*call).recordSentCounts,
	unix.SYS_MQ_TIMEDSEND: (*call).recordSentCounts,
	unix.SYS_SHMAT:        func(c *call) { c.owner.sharesMemory = true },

	// A fork inherits no timer.
	unix.SYS_ALARM:         func(c *call) { c.hasSideEffect = true },
	unix.SYS_SETITIMER:     func(c *call) { c.hasSideEffect = true },
	unix.SYS_TIMER_SETTIME: func(c *call) { c.hasSideEffect = true },

	// These read files without further calls, or change what paths mean.
	unix.SYS_IO_URING_SETUP:    (*call).markOpaque,
	unix.SYS_IO_SUBMIT:         (*call).markOpaque,
	unix.SYS_OPEN_BY_HANDLE_AT: (*call).markOpaque,
	unix.SYS_FANOTIFY_MARK:     (*call).markOpaque,
	unix.SYS_USELIB:            (*call).markOpaque,
	unix.SYS_SECCOMP:           (*call).markOpaque,
	unix.SYS_CHROOT:            (*call).markOpaque,
	unix.SYS_PIVOT_ROOT:        (*call).markOpaque,
	unix.SYS_SETNS:             (*call).markOpaque,
	unix.SYS_MOUNT:             (*call).markOpaque,
	unix.SYS_UMOUNT2:           (*call).markOpaque,
	unix.SYS_OPEN_TREE:         (*call).markOpaque,
	unix.SYS_MOVE_MOUNT:        (*call).markOpaque,
	unix.SYS_FSOPEN:            (*call).markOpaque,
}

func handlePath(use pathUse) func(*call) { return func(c *call) { c.usePath(noArgument, 0, use) } }

// handlePathAt returns the handler of a call whose argument flagsIndex may have AT_SYMLINK_NOFOLLOW.
func handlePathAt(use pathUse, flagsIndex int) func(*call) {
	return func(c *call) {
		if flagsIndex != noArgument && c.getArgument(flagsIndex)&unix.AT_SYMLINK_NOFOLLOW != 0 {
			c.usePath(0, 1, use&^follows)
		} else {
			c.usePath(0, 1, use)
		}
	}
}

func handleTwoPaths(use pathUse) func(*call) {
	return func(c *call) {
		c.usePath(noArgument, 0, use)
		c.usePath(noArgument, 1, use)
	}
}

func handleTwoPathsAt(use pathUse) func(*call) {
	return func(c *call) {
		c.usePath(0, 1, use)
		c.usePath(2, 3, use)
	}
}

func handleDescriptor(index int, use pathUse) func(*call) {
	return func(c *call) { c.useFile(c.resolvePath(int32(c.getArgument(index)), "", true), use) }
}

func (c *call) usePath(descriptorIndex, pathIndex int, use pathUse) {
	descriptor, filePath := int32(unix.AT_FDCWD), c.readString(c.getArgument(pathIndex))
	if descriptorIndex != noArgument {
		descriptor = int32(c.getArgument(descriptorIndex))
	}
	c.requestsFork = filePath == ForkPointPath && c.taskID == c.rootID
	if c.recordFieldReport(filePath) {
		return
	}
	if module, isMissing := strings.CutPrefix(filePath, MissingModulePrefix); isMissing {
		c.addMissingSoftware("the Python module " + module)
	}
	file := c.resolvePath(descriptor, filePath, use&follows != 0)
	if file.requestedPath = filePath; filePath != "" {
		c.recordLookup(file, use)
	}
	c.recordModuleSearch(filePath)
	c.useFile(file, use)
}

func (c *call) useFile(file resolution, use pathUse) {
	c.file, c.isAllocating = file, use&(modifies|allocates) != 0
	if use&opens != 0 && file.target != nil {
		file.target.isOpened = true
	}
	if use&readsStatus != 0 {
		c.addAccess(file.target, image.Access{Kind: image.StatusAccess})
	}
	if use&readsAttributes != 0 {
		c.addAccess(file.target, image.Access{Kind: image.AttributeAccess})
	}
	if use&readsContent != 0 || use&opens != 0 && c.widensReads {
		c.addRead(file.target, 0, image.WholeLength)
	}
	if use&removes != 0 {
		c.addAccess(file.target, image.Access{Kind: image.ListingAccess})
		c.pinInode(file.target, file.absolutePath)
		if file.directory != nil {
			c.removedPaths = append(c.removedPaths, path.Join(file.directory.path, path.Base(file.absolutePath)))
		} else if file.target != nil && file.target.isDirectory {
			c.removedPaths = append(c.removedPaths, file.target.path)
		}
	}
	switch {
	case use&modifies == 0:
	case file.target != nil:
		c.isModified, file.target.isWritable = true, true
	case file.directory != nil:
		c.isModified = true
	case file.absolutePath == "" || path.Dir(file.absolutePath) == "/dev" || strings.HasPrefix(file.absolutePath, "/proc/"):
	case unix.Access(path.Dir(file.absolutePath), unix.W_OK) == nil:
		c.recordChange(file)
	}
}

func getOpenUse(flags uint64) pathUse {
	use := opens
	if flags&unix.O_NOFOLLOW == 0 {
		use |= follows
	}
	if flags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) != 0 {
		use |= modifies
	}
	return use
}

// openWithOptions handles openat2, whose third argument points to the flags, the mode and the options of the walk.
func (c *call) openWithOptions() {
	if how := c.readMemory(c.getArgument(2), unix.SizeofOpenHow); len(how) < unix.SizeofOpenHow ||
		binary.NativeEndian.Uint64(how[16:])&unix.RESOLVE_IN_ROOT != 0 {
		c.markOpaque()
	} else {
		c.usePath(0, 1, getOpenUse(binary.NativeEndian.Uint64(how)))
	}
}

func handleRead(isVectored bool, offsetIndex int) func(*call) {
	const maxVectorCount, currentPosition = 1024, ^uint64(0)
	return func(c *call) {
		target, length := c.findDescriptorInput(0), c.getArgument(2)
		if target == nil {
			return
		}
		c.countRead()
		if isVectored {
			vectors := c.readMemory(c.getArgument(1), int(min(length, maxVectorCount))*unix.SizeofIovec)
			for length = 0; len(vectors) >= unix.SizeofIovec; vectors = vectors[unix.SizeofIovec:] {
				length += min(binary.NativeEndian.Uint64(vectors[8:]), image.WholeLength)
			}
		}
		if offsetIndex == noArgument || c.getArgument(offsetIndex) == currentPosition {
			c.addRead(target, c.getPosition(), length)
		} else {
			c.addRead(target, c.getArgument(offsetIndex), length)
		}
	}
}

func (c *call) seekFile() {
	whence := uint32(c.getArgument(2))
	if len(c.tasks) == 1 && (whence == unix.SEEK_SET || whence == unix.SEEK_CUR && !c.isModified) && c.isTouched {
		return
	}
	target := c.findDescriptorInput(0)
	switch c.usesPosition = target != nil; {
	case target == nil || whence == unix.SEEK_SET:
	case whence == unix.SEEK_DATA || whence == unix.SEEK_HOLE:
		c.punchZeroPages(c.resolvePath(int32(c.getArgument(0)), "", true))
		c.addRead(target, 0, image.WholeLength)
	case whence == unix.SEEK_END || target.isWritable: // An append moves the position to the end.
		c.addAccess(target, image.Access{Kind: image.StatusAccess})
	}
}

// mapFile counts all mapped pages as read.
func (c *call) mapFile() {
	if c.getArgument(3)&unix.MAP_SHARED != 0 && c.getArgument(2)&unix.PROT_WRITE != 0 {
		c.owner.sharesMemory = true
	}
	if c.getArgument(3)&unix.MAP_ANONYMOUS != 0 {
		return
	}
	if target := c.findDescriptorInput(4); target != nil {
		pageSize := uint64(unix.Getpagesize())
		c.mapped = append(c.mapped, target)
		c.addRead(target, c.getArgument(5), (c.getArgument(1)+pageSize-1)/pageSize*pageSize)
	}
}

func (c *call) widenMappings() {
	for _, target := range c.mapped {
		c.addRead(target, 0, image.WholeLength)
	}
	c.mapped = nil
}

// controlDevice handles ioctl.
func (c *call) controlDevice() {
	switch uint32(c.getArgument(1)) {
	case unix.TCGETS, unix.TCGETS2, unix.TIOCGWINSZ, closeOnExecRequest, keepOnExecRequest:
	case unix.FICLONE:
		handleDescriptor(2, readsContent)(c)
	case unix.FICLONERANGE, unix.FIDEDUPERANGE:
		c.markOpaque()
	default:
		handleDescriptor(0, readsContent)(c)
	}
}

// The values of FIONCLEX and FIOCLEX.
const keepOnExecRequest, closeOnExecRequest = 0x5450, 0x5451

// useSocketAddress handles the address in the second argument, and reports whether it is a path that does not exist.
func (c *call) useSocketAddress(use pathUse) (isMissing bool) {
	const pathOffset = 2
	address := c.readMemory(c.getArgument(1), int(min(uint32(c.getArgument(2)), unix.SizeofSockaddrUnix)))
	if len(address) <= pathOffset || binary.NativeEndian.Uint16(address) != unix.AF_UNIX || address[pathOffset] == 0 {
		return false
	}
	socketPath, _, _ := strings.Cut(string(address[pathOffset:]), "\x00")
	file := c.resolvePath(unix.AT_FDCWD, socketPath, true)
	c.useFile(file, use)
	c.denyOuterSocket(file.absolutePath)
	return unix.Access(file.absolutePath, unix.F_OK) != nil
}

// denyOuterSocket keeps the checker from a socket of the machine, which neither a read-only mount nor a network namespace hides.
func (c *call) denyOuterSocket(socketPath string) {
	var status unix.Statfs_t
	if c.registers.Orig_rax == unix.SYS_CONNECT && sandbox.IsConfined() && unix.Statfs(socketPath, &status) == nil && status.Flags&unix.ST_RDONLY != 0 {
		_ = ptrace.SkipCall(c.taskID, c.registers, unix.EACCES) // The task may have been killed.
	}
}

// connectSocket handles connect. Without a sandbox, a server that is not traced could read the image for the checker.
func (c *call) connectSocket() {
	if !c.useSocketAddress(0) && !c.hasListener {
		c.markOpaque()
	}
}
