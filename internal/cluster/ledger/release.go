package ledger

import (
	"fmt"

	"lakemoor.example/crashcut/internal/base/version"
)

// Release has the versions with which a cluster works. Each command carries that of the ledger, and a leader raises it
// only when all coordinators run the later one. So the coordinators of two consecutive releases can work together.
type Release struct {
	// Version is the format of commands and snapshots.
	Version int `json:"version"`
	// The cluster runs the jobs of the engines from OldestEngineVersion to EngineVersion. Both are empty up to version8.
	EngineVersion       string `json:"engine_version,omitempty"`
	OldestEngineVersion string `json:"oldest_engine_version,omitempty"`
}

var (
	// OldestRelease is the earliest one whose commands this program can write. Keep it at the previous release's
	// LatestRelease or earlier, and make each new effect of a command depend on its Version.
	OldestRelease = Release{Version: 9, EngineVersion: "6", OldestEngineVersion: "6"}
	// LatestRelease is that of this program.
	LatestRelease = Release{formatVersion, version.Engine, OldestRelease.EngineVersion}
)

// Includes reports whether the format and the engine of r are at least those of other.
func (r Release) Includes(other Release) bool {
	return r.Version >= other.Version && version.CompareEngines(r.EngineVersion, other.EngineVersion) >= 0
}

// HasRetired reports whether engine precedes those that the cluster runs.
func (r Release) HasRetired(engine string) bool {
	return version.CompareEngines(engine, r.OldestEngineVersion) < 0
}

func (r Release) checkSupport(kind string) error {
	if r.Version < oldestFormatVersion || !LatestRelease.Includes(r) {
		return fmt.Errorf("ledger %s has format version %d and engine version %q, expected %d to %d and at most %q; "+
			"run the cluster's release of crashcut", kind, r.Version, r.EngineVersion, oldestFormatVersion, formatVersion, version.Engine)
	}
	return nil
}
