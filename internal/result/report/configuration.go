package report

// Configuration holds what the verdicts of a job depend on, besides the recorded calls. It is zero
// until the job's first unit has finished, and in the reports of releases that did not record it.
type Configuration struct {
	// Target is the hexadecimal hash of the build that ran recovery and the oracle. It is empty for a trace with a checker.
	Target        string `json:"target,omitempty"`
	Engine        string `json:"engine,omitempty"`
	EngineVersion string `json:"engine_version,omitempty"`
	// Models maps the name of each server to its persistence model.
	Models map[string]string `json:"models,omitempty"`
	// SectorSize is the smallest sector size of any server, in bytes.
	SectorSize int    `json:"sector_size,omitempty"`
	Contract   string `json:"contract,omitempty"`
	// CheckHash is the hexadecimal hash of the checker, or of the code that the script's check can run.
	// It is empty if there is neither.
	CheckHash string `json:"check_hash,omitempty"`
	// WorkloadHash is that of the code that the script's setup and run can run, or else of the traced calls.
	WorkloadHash string `json:"workload_hash,omitempty"`
}

// mergeConfigurations keeps, for each field, the value that is set. Units that set one field agree on it.
func mergeConfigurations(a, b Configuration) Configuration {
	return Configuration{
		Target:        max(a.Target, b.Target),
		Engine:        max(a.Engine, b.Engine),
		EngineVersion: max(a.EngineVersion, b.EngineVersion),
		Models:        mergeMaps(a.Models, b.Models),
		SectorSize:    max(a.SectorSize, b.SectorSize),
		Contract:      max(a.Contract, b.Contract),
		CheckHash:     max(a.CheckHash, b.CheckHash),
		WorkloadHash:  max(a.WorkloadHash, b.WorkloadHash),
	}
}
