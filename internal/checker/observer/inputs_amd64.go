package observer

import (
	"cmp"
	"io/fs"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/image"
)

// maxAccessCount bounds the accesses of one run. A run with more counts as a read of everything.
const maxAccessCount = 1 << 20

type inodeKey struct{ device, number uint64 }

// input is an inode of the image, or the file with the program's output.
type input struct {
	// path is a name that the inode had when the run began, from the image directory.
	path                  string
	isOutput, isDirectory bool
	// isWritable is whether the checker may have changed the size, which then affects what any read returns.
	isWritable                       bool
	isPinned, isOpened, isStatusRead bool

	// overwritten has the bytes that the checker has replaced or truncated.
	overwritten rangeSet

	// time and size are those at the start of the run.
	time unix.Timespec
	size int64
	// inodeNumber is the one that the checker sees.
	inodeNumber uint64
	// dataPageCount is the number of pages that are not all zeros. It is valid if isScanned.
	dataPageCount        int64
	isScanned, isPunched bool
}

// inputs identifies the files that a run depends on, by whatever name the checker reaches them.
type inputs struct {
	byInode map[inodeKey]*input
	// pins are descriptors that keep the numbers of removed inputs from being reused.
	pins []int
	// mapped lists the inputs that mremap could map further.
	mapped       []*input
	accessCount  int
	removedPaths []string
	// isOpaque is whether the checker has made a call whose accesses are not known.
	isTouched, isModified, isOpaque, hasListener bool
}

// indexInputs also sets the times that request selects.
func indexInputs(imageDirectory, outputPath string, request Request) (*inputs, error) {
	result := &inputs{byInode: map[inodeKey]*input{}}
	var ordered []*input
	addInput := func(absolutePath string, added *input) error {
		var status unix.Stat_t
		err := unix.Lstat(absolutePath, &status)
		result.byInode[inodeKey{status.Dev, status.Ino}], added.size = added, status.Size
		return err
	}
	if err := addInput(outputPath, &input{isOutput: true}); err != nil {
		return nil, err
	}
	err := filepath.WalkDir(imageDirectory, func(absolutePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		ordered = append(ordered, &input{path: path.Join("/", absolutePath[len(imageDirectory):]), isDirectory: entry.IsDir()})
		return addInput(absolutePath, ordered[len(ordered)-1])
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(ordered, func(a, b *input) int { return cmp.Compare(a.path, b.path) })
	return result, assignTimes(imageDirectory, ordered, request)
}

func (i *inputs) findInput(status *unix.Stat_t) *input {
	found := i.byInode[inodeKey{status.Dev, status.Ino}]
	i.isTouched = i.isTouched || found != nil
	return found
}

// pinInode keeps target, which is at absolutePath, allocated until the end of the run.
func (i *inputs) pinInode(target *input, absolutePath string) {
	if target == nil || target.isPinned {
		return
	}
	descriptor, err := unix.Open(absolutePath, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if target.isPinned = err == nil; target.isPinned { // Without a pin, a run may report accesses that it did not make.
		i.pins = append(i.pins, descriptor)
	}
}

func (i *inputs) releaseInodes() {
	for _, descriptor := range i.pins {
		_ = unix.Close(descriptor) // Nothing was written.
	}
}

// process is the history of one thread group.
type process struct {
	steps      []step
	hasThreads bool
	// sharesMemory is whether it, or its parent before the fork, has mapped memory that another process can load.
	sharesMemory bool
	// reportsFieldUses is whether its program has looked up FieldReportsPath.
	reportsFieldUses bool
	// isInterrupted is whether the reader of its output has left, so that timing decided how far it read.
	isInterrupted bool
	// attemptedProgram is the name in its last execve, until one succeeds.
	attemptedProgram string
	// searchedProgram is the name that its last observed call has missed in a directory of programs.
	searchedProgram string
	// searchedScratchPath is the last of the missingScratchFiles that it has added without opening it, as a search of PATH does.
	searchedScratchPath string
	// lastMissingName is the last program or library that it, or its parent before the fork, has searched in vain.
	lastMissingName string
	// ownCPULimit, unless nil, is the RLIMIT_CPU that the checker has set for it, or for its parent before the fork.
	ownCPULimit *unix.Rlimit
}

// step is the creation of child, or else an access.
type step struct {
	child  *process
	access image.Access
}

func (p *process) addChild() *process {
	child := &process{
		lastMissingName: p.lastMissingName, ownCPULimit: p.ownCPULimit, reportsFieldUses: p.reportsFieldUses, sharesMemory: p.sharesMemory,
	}
	p.steps = append(p.steps, step{child: child})
	return child
}

func (p *process) appendAccesses(accesses []image.Access) []image.Access {
	start := len(accesses)
	for _, s := range p.steps {
		if s.child != nil {
			accesses = s.child.appendAccesses(accesses)
			continue
		}
		if p.isInterrupted && s.access.Kind == image.ContentAccess {
			s.access.Offset, s.access.Length = 0, image.WholeLength
		}
		accesses = append(accesses, s.access)
	}
	if p.hasThreads {
		slices.SortFunc(accesses[start:], func(a, b image.Access) int {
			return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Length, b.Length))
		})
	}
	return accesses
}

// listAccesses returns the first occurrence of each access of root and its descendants.
func (i *inputs) listAccesses(root *process) []image.Access {
	if i.isOpaque {
		return []image.Access{{Kind: image.OutputAccess}, {Kind: image.TreeAccess, Path: "/"}}
	}
	return RemoveRepeatedAccesses(root.appendAccesses(nil))
}

// listOpenedPaths returns Run.OpenedPaths.
func (i *inputs) listOpenedPaths() (paths []string) {
	for _, target := range i.byInode {
		if target.isOpened {
			paths = append(paths, target.path)
		}
	}
	slices.Sort(paths)
	return paths
}
