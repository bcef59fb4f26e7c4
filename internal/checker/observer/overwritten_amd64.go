package observer

import (
	"iter"
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/image"
)

// A recovery such as the rollback of a journal overwrites the unsynced bytes of a file, and then reads that file. No later
// read can reveal what the image had in those bytes, so they are no accesses.

// byteRange is the bytes of a file from start up to end.
type byteRange struct{ start, end uint64 }

// rangeSet holds ascending ranges that neither overlap nor touch.
type rangeSet []byteRange

func (s *rangeSet) addRange(added byteRange) {
	first := sort.Search(len(*s), func(index int) bool { return (*s)[index].end >= added.start })
	end := first
	for ; end < len(*s) && (*s)[end].start <= added.end; end++ {
		added = byteRange{min(added.start, (*s)[end].start), max(added.end, (*s)[end].end)}
	}
	*s = slices.Replace(*s, first, end, added)
}

// iterateGaps yields the parts of whole that s lacks. An empty whole is such a part, unless s surrounds it.
func (s rangeSet) iterateGaps(whole byteRange) iter.Seq[byteRange] {
	return func(yield func(byteRange) bool) {
		first := sort.Search(len(s), func(index int) bool { return s[index].end > whole.start })
		for _, covered := range s[first:] {
			if covered.start >= whole.end {
				break
			}
			if covered.start > whole.start && !yield(byteRange{whole.start, covered.start}) || covered.end >= whole.end {
				return
			}
			whole.start = covered.end
		}
		yield(whole)
	}
}

// watchOverwrite records the bytes of an input that c replaces or truncates, once it has returned.
func (c *call) watchOverwrite() {
	number := c.registers.Orig_rax
	if !c.isModified || number != unix.SYS_WRITE && number != unix.SYS_PWRITE64 && number != unix.SYS_FTRUNCATE {
		return
	}
	target := c.findDescriptorInput(0)
	if target == nil || !target.isWritable {
		return
	}
	position, flags, err := ptrace.ReadDescription(c.taskID, int32(c.getArgument(0)))
	if err != nil || flags&unix.O_APPEND != 0 { // The offset of an append depends on the size.
		return
	}
	c.usesPosition = number == unix.SYS_WRITE
	handleReturn := c.handleReturn
	c.handleReturn = func(registers *unix.PtraceRegs) error {
		switch result := registers.Rax; {
		case number == unix.SYS_FTRUNCATE && result == 0:
			target.overwritten.addRange(byteRange{c.getArgument(1), 2 * image.WholeLength})
		case number == unix.SYS_PWRITE64 && int64(result) > 0:
			target.overwritten.addRange(byteRange{c.getArgument(3), c.getArgument(3) + result})
		case number == unix.SYS_WRITE && int64(result) > 0:
			target.overwritten.addRange(byteRange{uint64(position), uint64(position) + result})
		}
		return handleReturn(registers)
	}
}
