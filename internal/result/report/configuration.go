package report

import "slices"

// Configuration holds what the verdicts of a job depend on, besides the recorded calls. It is zero
// until the job's first unit has finished, and in the reports of releases that did not record it.
type Configuration struct {
	// Target is the hexadecimal hash of the build that ran recovery and the oracle. It is empty for a trace with a checker.
	Target        string `json:"target,omitempty"`
	Engine        string `json:"engine,omitempty"`
	EngineVersion string `json:"engine_version,omitempty"`
	// Label is the value of submit --label. No verdict depends on it, and only the coordinator sets it.
	Label string `json:"label,omitempty"`
	// Seed is decimal. It is empty in the reports of releases that recorded neither it nor ExecutionLimit.
	Seed string `json:"seed,omitempty"`
	// ExecutionLimit is the value of --executions, or 0 for the default.
	ExecutionLimit int `json:"execution_limit,omitempty"`
	// Models maps the name of each server to its persistence model. A suite has the kinds of servers whose model it does not vary.
	Models map[string]string `json:"models,omitempty"`
	// SectorSize is the smallest sector size of any server, in bytes.
	SectorSize int    `json:"sector_size,omitempty"`
	Contract   string `json:"contract,omitempty"`
	// CheckHash is the hexadecimal hash of the checker, or of the code that the script's check and restart can run.
	// It is empty if there is neither.
	CheckHash string `json:"check_hash,omitempty"`
	// AssertionHash is CheckHash without restart.
	AssertionHash string `json:"assertion_hash,omitempty"`
	// AssertionSources has the FILE:LINE of each assertion of the check, in an order that depends only on AssertionHash. It is immutable.
	AssertionSources []string `json:"assertion_sources,omitempty"`
	// RestartAssertionHash is that of the code of restart without its file changes. It is empty if there is no restart.
	RestartAssertionHash string `json:"restart_assertion_hash,omitempty"`
	// HasCheckerProgram is whether the check is a program, which does not continue past a failure.
	HasCheckerProgram bool `json:"has_checker_program,omitempty"`
	// WorkloadHash is that of the code that the script's setup, run and restart can run, and without a run, of the program's calls.
	WorkloadHash string `json:"workload_hash,omitempty"`
	// UnsynchronizedHash is the WorkloadHash of a script without the statements that only sync or wait at a barrier.
	UnsynchronizedHash string `json:"unsynchronized_hash,omitempty"`
	// SyncCount is the number of syncs and barriers in the first execution of a script. ChangesHash is that of its changes
	// and marks, and of restart without syncs.
	SyncCount   int    `json:"sync_count,omitempty"`
	ChangesHash string `json:"changes_hash,omitempty"`
	// RankCount is 0 in a suite, and for a trace without a target.
	RankCount int `json:"rank_count,omitempty"`
	// IsScript is whether the workload is a script's run, whose recording omits no file.
	IsScript bool `json:"is_script,omitempty"`
}

// mergeConfigurations keeps, for each field, the value that is set. Units that set one field agree on it.
func mergeConfigurations(a, b Configuration) Configuration {
	if slices.Compare(a.AssertionSources, b.AssertionSources) < 0 {
		a.AssertionSources = b.AssertionSources
	}
	return Configuration{
		Target:               max(a.Target, b.Target),
		Engine:               max(a.Engine, b.Engine),
		EngineVersion:        max(a.EngineVersion, b.EngineVersion),
		Models:               mergeMaps(a.Models, b.Models),
		SectorSize:           max(a.SectorSize, b.SectorSize),
		Contract:             max(a.Contract, b.Contract),
		CheckHash:            max(a.CheckHash, b.CheckHash),
		Seed:                 max(a.Seed, b.Seed),
		ExecutionLimit:       max(a.ExecutionLimit, b.ExecutionLimit),
		AssertionHash:        max(a.AssertionHash, b.AssertionHash),
		AssertionSources:     a.AssertionSources,
		RestartAssertionHash: max(a.RestartAssertionHash, b.RestartAssertionHash),
		HasCheckerProgram:    a.HasCheckerProgram || b.HasCheckerProgram,
		WorkloadHash:         max(a.WorkloadHash, b.WorkloadHash),
		SyncCount:            max(a.SyncCount, b.SyncCount),
		ChangesHash:          max(a.ChangesHash, b.ChangesHash),
		RankCount:            max(a.RankCount, b.RankCount),
		UnsynchronizedHash:   max(a.UnsynchronizedHash, b.UnsynchronizedHash),
		IsScript:             a.IsScript || b.IsScript,
	}
}
