package strace

import (
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// handler models one system call. Each function may be nil.
type handler struct {
	// enter runs at the line where the call began, for what others can observe before it returns.
	enter func(*model, *thread, *call)
	// exit runs at the line where it returned.
	exit func(*model, *thread, *call)
	// fail runs instead of both at the line where a call has failed.
	fail func(*model, *thread, *call)
	// failureErrnos, unless nil, lets the parser drop a call that fails with another error.
	failureErrnos []string
	// isSync makes a history run exit at the line where the call began.
	isSync bool
	// names runs before enter, and also for a call that fails.
	names nameResolver
	// ignoresData lets the parser drop the call's strings.
	ignoresData bool
	// needsNoResult makes the parser keep a call with unknownResult.
	needsNoResult bool
	// ignoresZeroResult lets the parser drop a call that returns 0.
	ignoresZeroResult bool
}

// lockErrnos are the errors of a lock that another owner holds, and peerErrnos those of a stream whose other end is closed.
var lockErrnos, peerErrnos = []string{"EAGAIN", "EACCES"}, []string{"EPIPE", "ECONNRESET", "EIO"}

// noArgument is the index of an argument that a variant of a call does not have.
const noArgument = -1

// pathArgument holds the indexes of a directory descriptor and of a path that is relative to it.
type pathArgument struct{ directory, path int }

// The path arguments of calls with and without the suffix "at".
var (
	firstPath, secondPath     = pathArgument{noArgument, 0}, pathArgument{noArgument, 1}
	firstPathAt, secondPathAt = pathArgument{0, 1}, pathArgument{2, 3}
	symlinkPathAt             = pathArgument{1, 2}
	// firstDescriptor stands for a call on the descriptor in its first argument.
	firstDescriptor = pathArgument{0, noArgument}
)

// handlers has every system call that is traced. Calls that change only modes, owners or times are
// absent, because an image has none of those.
var handlers map[string]handler

// The handlers apply pending calls through this table, so it cannot be a static initializer.
func init() {
	handlers = map[string]handler{}
	for _, group := range []map[string]handler{listProcessHandlers(), listFileHandlers(), listNameHandlers(), listCommunicationHandlers()} {
		for names, h := range group {
			for name := range strings.FieldsSeq(names) {
				handlers[name] = h
			}
		}
	}
}

// The keys of these tables are lists of system calls, separated by spaces.

func listProcessHandlers() map[string]handler {
	return map[string]handler{
		"clone clone3 fork vfork": {enter: (*model).startThread, needsNoResult: true},

		"execve":       {enter: (*model).closeOnExec, exit: executeProgram(0)},
		"execveat":     {enter: (*model).closeOnExec, exit: executeProgram(1)},
		"unshare":      {exit: (*model).unshareState},
		"wait4 waitid": {exit: (*model).joinChild, fail: (*model).observeMissingChildren, failureErrnos: []string{"ECHILD"}},
		"exit_group":   {enter: (*model).endProcess, needsNoResult: true},
		exitCall:       {exit: (*model).endThread},
		"chdir":        {exit: changeDirectory(firstPath)},
		"fchdir":       {exit: changeDirectory(firstDescriptor)},

		"rt_sigaction":                       {exit: (*model).setSignalHandler},
		"rt_sigtimedwait " + childSignalCall: {exit: (*model).receiveChildSignal},

		"mmap":   {exit: (*model).mapFile},
		"munmap": {enter: (*model).unmapFile},
		"mremap": {exit: (*model).remapFile},
		"msync":  {exit: (*model).syncMapping, isSync: true},
		"shmat":  {exit: (*model).attachSegment},
		"shmdt":  {enter: (*model).detachSegment},

		"mprotect pkey_mprotect": {exit: (*model).protectMapping},
	}
}

func listFileHandlers() map[string]handler {
	return map[string]handler{
		"open":           {enter: (*model).beginOpen, exit: openFile(0, 1), names: resolveOpen(firstPath)},
		"creat":          {enter: (*model).beginOpen, exit: openFile(0, noArgument), names: resolveOpen(firstPath)},
		"openat openat2": {enter: (*model).beginOpen, exit: openFile(1, 2), names: resolveOpen(firstPathAt)},
		"dup":            {exit: (*model).duplicateDescriptor},
		"dup2 dup3":      {enter: (*model).closeReplacedDescriptor, exit: (*model).duplicateDescriptor},
		"close":          {enter: (*model).closeDescriptor},
		"close_range":    {enter: (*model).closeDescriptorRange},
		"fcntl":          {enter: (*model).beginLock, exit: (*model).controlDescriptor, fail: (*model).finishLock, failureErrnos: lockErrnos},
		"flock":          {enter: (*model).beginLock, exit: (*model).finishLock, fail: (*model).finishLock, failureErrnos: lockErrnos},
		"ioctl":          {exit: (*model).controlDevice, fail: func(*model, *thread, *call) {}, failureErrnos: []string{"ENOTTY"}, ignoresData: true},
		"lseek":          {exit: (*model).seekFile},

		"open_by_handle_at pidfd_getfd memfd_create": {exit: (*model).forgetResultDescriptor},

		"write writev": {
			enter: (*model).sendBuffer, exit: writeFile(noArgument), needsNoResult: true,
			fail: (*model).observeClosedPeer, failureErrnos: peerErrnos,
		},
		"pwrite64 pwritev pwritev2": {enter: (*model).sendBuffer, exit: writeFile(3), needsNoResult: true},
		"read readv":                {exit: readData(noArgument), fail: (*model).observeClosedPeer, failureErrnos: peerErrnos, ignoresData: true},
		"pread64 preadv preadv2":    {exit: readData(3), ignoresData: true},
		"copy_file_range splice":    copyData(transfer{source: 0, sourceOffset: 1, destination: 2, destinationOffset: 3}),
		"sendfile":                  copyData(transfer{source: 1, sourceOffset: 2, destination: 0, destinationOffset: noArgument}),
		"tee":                       copyData(transfer{source: 0, sourceOffset: noArgument, destination: 1, destinationOffset: noArgument}),

		"truncate":           {enter: (*model).beginResize, exit: truncateFile(firstPath), names: resolveLookup(firstPath)},
		"ftruncate":          {enter: (*model).beginResize, exit: truncateFile(firstDescriptor)},
		"fallocate":          {enter: (*model).beginResize, exit: (*model).allocateFile},
		"setxattr lsetxattr": {exit: setAttribute(firstPath), names: resolveLookup(firstPath)},
		"fsetxattr":          {exit: setAttribute(firstDescriptor)},
		"fsync":              {exit: syncFile(trace.Fsync), isSync: true},
		"fdatasync":          {exit: syncFile(trace.Fdatasync), isSync: true},
		"syncfs":             {exit: (*model).syncFileSystem, isSync: true},
		"sync":               {exit: (*model).syncAllServers, isSync: true},

		"removexattr lremovexattr": {exit: rejectAttributeRemoval(firstPath)},
		"fremovexattr":             {exit: rejectAttributeRemoval(firstDescriptor)},
		"io_uring_setup io_submit": {exit: rejectAsynchronousIO, ignoresData: true},
	}
}

func listNameHandlers() map[string]handler {
	return map[string]handler{
		"mkdir":              {exit: changeName(trace.Mkdir), names: resolveCreation(firstPath)},
		"mkdirat":            {exit: changeName(trace.Mkdir), names: resolveCreation(firstPathAt)},
		"symlink":            {exit: changeName(trace.Symlink), names: resolveCreation(secondPath)},
		"symlinkat":          {exit: changeName(trace.Symlink), names: resolveCreation(symlinkPathAt)},
		"mknod":              {enter: (*model).createSpecialFile, names: resolveCreation(firstPath)},
		"mknodat":            {enter: (*model).createSpecialFile, names: resolveCreation(firstPathAt)},
		"rmdir":              {exit: changeName(trace.Rmdir), names: resolveRemoval(firstPath)},
		"unlink":             {exit: changeName(trace.Unlink), names: resolveRemoval(firstPath)},
		"unlinkat":           {exit: changeName(trace.Unlink), names: resolveRemoval(firstPathAt)},
		"link":               {exit: addName(trace.Link), names: resolveNewName(firstPath, secondPath)},
		"linkat":             {exit: addName(trace.Link), names: resolveNewName(firstPathAt, secondPathAt)},
		"rename":             {exit: addName(trace.Rename), names: resolveNewName(firstPath, secondPath)},
		"renameat renameat2": {exit: addName(trace.Rename), names: resolveNewName(firstPathAt, secondPathAt)},

		"access":                          {names: resolveLookup(firstPath), fail: (*model).applyReport},
		"readlink":                        {names: resolveLookup(firstPath)},
		"faccessat faccessat2 readlinkat": {names: resolveLookup(firstPathAt)},
		"stat lstat":                      {exit: (*model).readStatus, names: resolveLookup(firstPath)},
		"newfstatat statx":                {exit: (*model).readStatus, names: resolveLookup(firstPathAt)},
		"fstat":                           {exit: (*model).readStatus},
		"inotify_add_watch":               {enter: (*model).addWatch},
		"getdents getdents64":             {exit: (*model).listDirectory},
	}
}

func listCommunicationHandlers() map[string]handler {
	return map[string]handler{
		"pipe pipe2":                {exit: createDescriptorPair(0)},
		"socketpair":                {exit: createDescriptorPair(3)},
		"socket eventfd eventfd2":   {exit: (*model).createDescriptor},
		"bind":                      {exit: (*model).rejectSocketFile},
		"listen":                    {enter: (*model).listenOnSocket},
		"connect":                   {enter: (*model).beginConnection, exit: (*model).finishConnection},
		"accept accept4":            {exit: (*model).acceptConnection},
		"shutdown":                  {enter: (*model).shutDownSocket},
		"sendto sendmsg sendmmsg":   {enter: (*model).sendBuffer, fail: (*model).observeClosedPeer, failureErrnos: peerErrnos, ignoresData: true},
		"recvfrom recvmsg recvmmsg": {exit: (*model).receiveMessage, fail: (*model).observeClosedPeer, failureErrnos: peerErrnos, ignoresData: true},
		"vmsplice":                  {enter: (*model).spliceIntoPipe, exit: (*model).spliceFromPipe, fail: (*model).spliceOutput},
		"semop semtimedop":          {enter: (*model).releaseIPCObject, exit: (*model).acquireIPCObject},
		"msgsnd mq_timedsend":       {enter: (*model).releaseIPCObject, ignoresData: true},
		"msgrcv mq_timedreceive":    {exit: (*model).acquireIPCObject, ignoresData: true},

		"poll ppoll select pselect6": {exit: (*model).observeReadiness, ignoresZeroResult: true},

		"epoll_create epoll_create1":          {exit: (*model).createDescriptor},
		"epoll_ctl":                           {enter: (*model).changeInterest},
		"epoll_wait epoll_pwait epoll_pwait2": {exit: (*model).observeEvents, ignoresZeroResult: true},

		"kill tkill tgkill rt_sigqueueinfo rt_tgsigqueueinfo pidfd_send_signal": {
			enter: (*model).sendSignal, fail: (*model).observeMissingProcess,
		},
	}
}
