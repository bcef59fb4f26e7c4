//go:build amd64 || arm64

package capture

import (
	"encoding/binary"
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

// Outside the traced directories, the baseline journals each change. A rerun has private copies of the directories in
// that journal, and all its other mounts are read-only.

// isReadOnly reports whether absolutePath is on a read-only mount.
func isReadOnly(absolutePath string) bool {
	var status unix.Statfs_t
	return path.IsAbs(absolutePath) && unix.Statfs(absolutePath, &status) == nil && status.Flags&unix.ST_RDONLY != 0
}

// admitChange reports whether the journal must note a change at or below the existing path changedPath. In a rerun it
// rejects a change that only the sandbox makes fail, because no real execution would continue from that failure.
func (c *call) admitChange(changedPath string) bool {
	if !path.IsAbs(changedPath) || strings.HasPrefix(changedPath, "/proc/") || c.FindRoot(changedPath).Server != Untraced {
		return false
	}
	if c.Rerun != nil {
		if isReadOnly(changedPath) && !c.Rerun.UnwritablePaths[changedPath] {
			c.rejectCall("the sandbox has no private copy of %s", changedPath)
		}
		return false
	}
	// The owner of a file without write permission can still change its mode.
	err := unix.Access(changedPath, unix.W_OK)
	if err == nil || errors.Is(err, unix.EACCES) && int(readLinkStatus(changedPath).Uid) == os.Geteuid() {
		return true
	}
	c.summary.UnwritablePaths[changedPath] = true
	return false
}

// prepareEntryChange precedes a call that can create, remove or replace the name of target.
func (c *call) prepareEntryChange(target operand) {
	if c.admitChange(path.Dir(target.absolutePath)) {
		c.journal.savePath(target.absolutePath)
	}
}

// prepareCommonMount precedes a link or a rename. If that succeeds, a rerun needs both names on one mount, so the private
// copy starts at their common ancestor. If that cannot have one, a rerun emulates the call.
func (c *call) prepareCommonMount(source, destination operand) {
	if c.Rerun != nil || !path.IsAbs(source.absolutePath) {
		return
	}
	c.handleResult = func(int64) {
		ancestor := path.Dir(source.absolutePath)
		for ancestor != "/" && !strings.HasPrefix(destination.absolutePath, ancestor+"/") {
			ancestor = path.Dir(ancestor)
		}
		if c.FindRoot(ancestor).Server == Untraced && !c.summary.ChangedDirectories[ancestor] && canOverlay(ancestor) {
			c.summary.ChangedDirectories[ancestor] = true
		}
	}
}

// listMountPoints is cached, because a traced program cannot mount.
var listMountPoints = sync.OnceValues(sandbox.ListMountPoints)

// canOverlay reports whether no mount is below directory, as an overlay in a user namespace requires.
func canOverlay(directory string) bool {
	mountPoints, err := listMountPoints()
	return err == nil && !slices.ContainsFunc(mountPoints, func(mountPoint string) bool {
		return mountPoint != directory && sandbox.IsWithin(mountPoint, directory)
	})
}

// prepareCreation precedes a call that fails if target exists.
func (c *call) prepareCreation(target operand) {
	if target.getType() == 0 {
		c.prepareEntryChange(target)
	}
}

// prepareInodeChange precedes a call that can change the content or the metadata of target.
// A rerun gets the final metadata of a directory, whose preimage would need all its files.
func (c *call) prepareInodeChange(target operand) {
	switch fileType := target.getType(); {
	case c.isEmulatedLink[target.getKey()]:
		c.rejectCall("the sandbox has the hard links of %s on different mounts", target.absolutePath)
	case fileType == unix.S_IFDIR && c.admitChange(target.absolutePath):
		c.summary.ChangedDirectories[target.absolutePath] = true
	case (fileType == unix.S_IFREG || fileType == unix.S_IFIFO) && target.Nlink > 0 && c.admitChange(target.absolutePath):
		preimageCount := len(c.journal.Preimages)
		if c.journal.savePath(target.absolutePath); len(c.journal.Preimages) > preimageCount && target.Nlink > 1 {
			c.journal.JournalError = "it changes " + target.absolutePath + ", whose other hard links are not known"
		}
	}
}

// decodeMetadataChange returns the decoder of a call that changes only what no image has.
func decodeMetadataChange(a argument) func(*call) {
	return func(c *call) { c.prepareInodeChange(c.findOperand(a)) }
}

// decodeModeChange returns the decoder of a variant of chmod.
func decodeModeChange(a argument) func(*call) {
	return func(c *call) {
		target := c.findOperand(a)
		c.prepareInodeChange(target)
		mode := uint32(c.getArgument(max(a.descriptorIndex, a.pathIndex) + 1))
		if bit := DescribeSpecialMode(target.getType() | mode&^unix.S_IFMT); bit != "" {
			c.rejectChange(bit, target)
		}
	}
}

// readSocketPath returns the path in a socket address, or "" if it has none.
func (c *call) readSocketPath(address, length uint64) string {
	const familySize = 2
	data := c.readMemory(address, int(min(uint32(length), unix.SizeofSockaddrUnix)))
	if len(data) < familySize || binary.NativeEndian.Uint16(data) != unix.AF_UNIX {
		return ""
	}
	return unix.ByteSliceToString(data[familySize:])
}

// denyOuterSocket keeps a rerun from the Unix sockets of the machine, which a network namespace does not hide.
func (c *call) denyOuterSocket(address, length uint64) {
	socketPath := c.readSocketPath(address, length)
	if socketPath != "" && isReadOnly(c.resolvePath(unix.AT_FDCWD, socketPath, true).absolutePath) {
		c.denyCall(unix.ECONNREFUSED)
	}
}

func decodeConnect(c *call) {
	family := uint16(c.readWord(c.getArgument(1)))
	c.hasNetworkConnection = c.hasNetworkConnection || family == unix.AF_INET || family == unix.AF_INET6
	decodeDestination(1)(c)
}

// decodeDestination returns the decoder of a call with a socket address, which its length follows.
func decodeDestination(addressIndex int) func(*call) {
	return func(c *call) { c.denyOuterSocket(c.getArgument(addressIndex), c.getArgument(addressIndex+1)) }
}

// decodeMessages handles sendmsg and sendmmsg. Each header starts with a socket address and its length.
func decodeMessages(c *call) {
	const headerSize = unix.SizeofMsghdr + 8
	messageCount := uint64(1)
	if c.name == "sendmmsg" {
		messageCount = min(c.getArgument(2), maxVectorLength)
	}
	for index := range messageCount {
		header := c.getArgument(1) + index*headerSize
		c.denyOuterSocket(c.readWord(header), c.readWord(header+8))
	}
}
