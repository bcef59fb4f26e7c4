package observer

import (
	"fmt"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

// A stop costs far more than a read of a page, so a checker that reads a large file page by page spends most of its
// time in the observer. Such a run is abandoned, and repeated by a new process whose reads and writes do not stop.

// maxObservedReadCount is the number of reads from the image after which a run may be abandoned.
const maxObservedReadCount = 4096

// widenedLauncherArgument replaces launcherArgument for a launcher whose filter omits transferCalls.
const widenedLauncherArgument = "crashcut-launch-widened"

var transferCalls = []uint64{
	unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_LSEEK, unix.SYS_WRITE, unix.SYS_PWRITE64,
}

// countRead abandons the run if that pays and leaves nothing behind.
func (c *call) countRead() {
	if c.readCount++; c.readCount != maxObservedReadCount || !c.request.MayWidenReads || c.isModified || c.isWideningUnsafe {
		return
	}
	if c.warmed == nil || len(c.warmed.createdPaths) == 0 {
		c.isAbandoned = unix.Kill(c.rootID, unix.SIGKILL) == nil
	}
}

// runRequest runs the checker, and runs it again if that run is abandoned.
func (s *server) runRequest(request Request) (Run, error) {
	if err := s.restoreWorkDirectory(); err != nil {
		return Run{}, err
	}
	hasCreatedPaths := s.warmed != nil && len(s.warmed.createdPaths) > 0
	if request.MayWidenReads && request.IgnoresAccesses && s.widenedLauncher != nil && !s.isWideningUnsafe && !hasCreatedPaths {
		return s.runWidened(request)
	}
	result, err := s.runChecker(request)
	if result.isAbandoned && result.HasModifiedImage { // A descendant has changed it before its end.
		result.MustRepeat, s.isWideningUnsafe = true, true
	} else if err == nil && result.isAbandoned {
		return s.runWidened(request)
	}
	return result, err
}

// runWidened runs the checker from its start, and counts each file that it opens as read entirely.
func (s *server) runWidened(request Request) (_ Run, err error) {
	if err := s.restoreWorkDirectory(); err != nil {
		return Run{}, err
	}
	if s.widenedLauncher == nil {
		if s.widenedLauncher, err = s.startLauncher(widenedLauncherArgument, s.command, s.log); err != nil {
			return Run{}, fmt.Errorf("start the checker under ptrace: %w", err)
		}
	}
	defer func(launcher, warmed *template) { s.launcher, s.warmed, s.widensReads = launcher, warmed, false }(s.launcher, s.warmed)
	s.launcher, s.warmed, s.widensReads, request.AllowsFork = s.widenedLauncher, nil, true, false
	return s.runChecker(request)
}

// installTransferFilter makes this thread and its descendants stop at an lseek that searches for data or a hole, and at a write to the
// standard error, by which a shell reports a missing command.
func installTransferFilter() error {
	const load, numberOffset, descriptorOffset, whenceOffset = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, 0, 16, 32
	filter := []unix.SockFilter{
		{Code: load, K: numberOffset}, {Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_WRITE, Jf: 2},
		{Code: load, K: descriptorOffset}, {Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(unix.Stderr), Jt: 3, Jf: 4},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_LSEEK, Jf: 3},
		{Code: load, K: whenceOffset}, {Code: unix.BPF_JMP | unix.BPF_JGT, K: unix.SEEK_END, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_TRACE}, {Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	return sandbox.InstallFilter(filter)
}
