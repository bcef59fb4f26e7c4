package trace

// History is what an unmodified program did to the files of one directory, as calls that a target can repeat.
type History struct {
	// Setup builds the initial files. Calls are in the order in which they took effect.
	Setup, Calls []HistoryCall
	RankCount    int
	// Description says how the order of Calls differs from the observed one.
	Description string
	// Coverage, in the first history of a program, becomes Execution.Coverage.
	Coverage []ScheduleCoverage
}

// HistoryCall is one call of one process.
type HistoryCall struct {
	// Name is create, open, write, truncate, fsync, sync_range, close, fsync_dir, mkdir, rmdir, rename, unlink or mark.
	Name string
	Rank int
	Site Site
	// Path is the current path of the operand, or the label of a mark.
	Path, NewPath string
	// FileID identifies the operand across renames.
	FileID int
	// Offset is the position of write or sync_range, or the size of truncate. Length is that of sync_range.
	Offset, Length int64
	// Data is the argument of write, or the output of a mark.
	Data []byte
	// Predecessors index the calls of other ranks that the process has waited for, directly or not, since its last call.
	Predecessors []int
}

// ListSuccessors returns the inverse of the Predecessors of h.Calls.
func (h *History) ListSuccessors() [][]int {
	successors := make([][]int, len(h.Calls))
	for index := range h.Calls {
		for _, predecessor := range h.Calls[index].Predecessors {
			successors[predecessor] = append(successors[predecessor], index)
		}
	}
	return successors
}
