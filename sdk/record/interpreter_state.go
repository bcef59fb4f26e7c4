package record

import "lakemoor.example/crashcut/internal/recorder"

// GetInterpreterState returns a variable that the setup and the ranks of rank's execution share. They never run in parallel.
// It returns nil if rank is not recorded, if the search of schedules runs it, and after a fault.
func GetInterpreterState(rank Rank) *any { return recorder.GetInterpreterState(rank) }
