package recorder

// GetInterpreterState returns a variable that the setup and the ranks of rank's execution share. They never run in parallel.
// It returns nil if rank is not recorded, if the search of schedules runs it, and after a fault.
func GetInterpreterState(rank Rank) *any {
	traced, isTraced := rank.(*tracedRank)
	if !isTraced || traced.recorder.stepper != nil || traced.recorder.isAfterFault() {
		return nil
	}
	return &traced.recorder.interpreterState
}
