package report

import "lakemoor.example/crashcut/internal/base/digest"

// GeneratedWorkload is the smallest workload of a suite that shows a finding. It is immutable. For a fault of the
// job's own script, Name and Script are empty.
type GeneratedWorkload struct {
	Name      string `json:"name"`
	Script    string `json:"script"`
	CallCount int    `json:"call_count"`
	// Trace is the blob of the one execution that the finding's witness refers to.
	Trace digest.Hash `json:"trace"`
}

// IsOfSuite reports whether a generated workload shows f.
func (f Finding) IsOfSuite() bool { return f.Workload != nil && f.Workload.Name != "" }

// FollowsJobKill reports whether the first crash of the witness of f kills only the job.
func (f Finding) FollowsJobKill() bool {
	return f.GetRestartCount() > 0 && f.Crash.Restart.FollowsJobKill
}

// GetRestartCount returns the number of restarts that the witness of f needs.
func (f Finding) GetRestartCount() int {
	if f.Crash == nil || f.Crash.Restart == nil {
		return 0
	}
	return 1
}

// ListBlobs returns the blobs that must be kept with the summary.
func (s Summary) ListBlobs() (hashes []digest.Hash) {
	if s.Recording != nil {
		for _, hash := range []digest.Hash{s.Recording.Trace, s.Recording.ReplacedTrace} {
			if !hash.IsZero() {
				hashes = append(hashes, hash)
			}
		}
	}
	for _, text := range s.Artifacts {
		if hash, err := digest.ParseHash(text); err == nil {
			hashes = append(hashes, hash)
		}
	}
	for _, finding := range s.Findings {
		if finding.Workload != nil {
			hashes = append(hashes, finding.Workload.Trace)
		}
	}
	return hashes
}
