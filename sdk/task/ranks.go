package task

// RankGroup is the part of an application that belongs to some of its ranks. If the ranks of every group are
// independent, the groups together give the verdicts of the whole application, at a cost that adds over the ranks.
type RankGroup struct {
	// Oracle holds the application's phases and those that they need. It runs only on lazy disks.
	Oracle []Phase
	// Scenario is the one with IsScriptRestart. It restarts only the ranks of the group.
	Scenario Scenario
	// IsIndependent reports whether the latest exploration of these phases is valid. If not, one of the whole Program must replace it.
	IsIndependent func() bool
}
