package task

// OverlayContext is the part of a SymbolicContext with which a task describes changes in all crashes at once,
// instead of writing them to the disks. It requires lazy disks.
type OverlayContext interface {
	// SetOverlay stores a value, which may hold conditions, for the later tasks of the exploration. GetOverlay returns it, or nil.
	SetOverlay(overlay any)
	GetOverlay() any
	// BranchOnCondition reports whether condition holds. The caller branches once per possible result.
	BranchOnCondition(condition Condition) bool
}
