package ledger

import (
	"cmp"
	"fmt"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
)

// Command is one log entry. At most one of its operations is set. Applying a command again, at once or
// later, does no harm.
type Command struct {
	Release
	// Time is the proposer's clock. It affects only the times that are displayed.
	Time time.Time `json:"time"`
	// LeadershipID is the proposer's api.LedgerObservation.LeadershipID. It is empty unless Release.HasLeadershipIDs.
	LeadershipID string `json:"leadership_id,omitempty"`

	Submit  *Submit  `json:"submit,omitempty"`
	Removal *Removal `json:"removal,omitempty"`
	// Start has the IDs of queued jobs of which a unit has been leased.
	Start       []string             `json:"start,omitempty"`
	Complete    *api.CompleteRequest `json:"complete,omitempty"`
	Abandon     *Abandon             `json:"abandon,omitempty"`
	Repudiation *Repudiation         `json:"repudiation,omitempty"`
	Control     *Control             `json:"control,omitempty"`
	Aging       *Aging               `json:"aging,omitempty"`
	// Expire removes the final jobs that finished before it. Only logs up to version3 have it.
	Expire *time.Time         `json:"expire,omitempty"`
	Drain  *api.DrainRequest  `json:"drain,omitempty"`
	Revoke *api.RevokeRequest `json:"revoke,omitempty"`
	// Workers has the workers that are lost or have stopped, and then those that have registered.
	Workers []api.Worker `json:"workers,omitempty"`
}

// Effect is the effect of a command.
type Effect struct {
	// Error is set if the command was rejected as a whole, or if only a part of a batch was resumed.
	Error *api.Error
	// Submitted answers Command.Submit, and Selected answers Command.Control.
	Submitted []api.SubmitResult
	Selected  api.JobList

	// Activated has the jobs that were created or resumed with pending units.
	Activated []*Job
	// Committed is the unit that Command.Complete removed, and Children has the paths that replace it.
	Committed *api.UnitID
	Children  []string
	// Finished has the jobs that became final.
	Finished []*Job
	// ExpiredJobCount is the number of jobs that Command.Aging removed.
	ExpiredJobCount int
}

// Encode returns the command's form in the log. A zero Release means LatestRelease.
func (c Command) Encode(now time.Time) ([]byte, error) {
	c.Release, c.Time = cmp.Or(c.Release, LatestRelease), now.UTC()
	return codec.Marshal(c)
}

// DecodeCommand decodes the result of Command.Encode.
func DecodeCommand(data []byte) (command Command, err error) {
	if err := codec.Unmarshal(data, &command); err != nil {
		return command, fmt.Errorf("decode ledger command: %w", err)
	}
	if command.Submit != nil && command.Version <= version8 {
		var stored struct {
			Submit struct {
				Request version8Request `json:"request"`
			} `json:"submit"`
		}
		if err := codec.Unmarshal(data, &stored); err != nil {
			return command, fmt.Errorf("decode ledger command of version %d: %w", command.Version, err)
		}
		command.Submit.stored = stored.Submit.Request
	}
	// Engine version 6 has committed texts of any length.
	if job.TruncateTexts(command.Complete); command.Submit != nil {
		job.TruncateTexts(&command.Submit.Request.Entries)
	}
	return command, command.checkSupport("command")
}

// Apply executes the command at the log index revision, which is greater than all earlier ones.
func (l *Ledger) Apply(revision uint64, command Command) Effect {
	l.views.mutex.Lock()
	defer l.views.mutex.Unlock()
	if min(l.Version, command.Version) <= version8 { // Replays and migrations change any job.
		l.views.saveJobs(l.Jobs...)
	}
	l.Revision = revision
	l.recordLeadership(command.LeadershipID)
	l.migrateState(command.Version)
	var upgrade Effect
	if version.CompareEngines(l.EngineVersion, command.EngineVersion) < 0 {
		upgrade = l.upgradeEngine(command.Release, command.Time)
	}
	effect := l.applyOperation(command)
	effect.Finished = append(effect.Finished, upgrade.Finished...)
	for _, record := range upgrade.Activated {
		if !record.Status.IsFinal() { // The operation may have stopped its batch.
			effect.Activated = append(effect.Activated, record)
		}
	}
	return effect
}

func (l *Ledger) applyOperation(command Command) Effect {
	switch {
	case command.Removal != nil:
		return l.removeEntries(*command.Removal)
	case command.Submit != nil:
		return l.submitJobs(*command.Submit, command.Time, command.Version)
	case command.Start != nil:
		l.startJobs(command.Start, command.Time)
	case command.Complete != nil:
		return l.completeUnit(*command.Complete, command.Time, command.Version)
	case command.Abandon != nil:
		return l.abandonJob(*command.Abandon, command.Time)
	case command.Repudiation != nil:
		return l.repudiateResults(*command.Repudiation, command.Time)
	case command.Control != nil:
		return l.controlJobs(*command.Control, command.Time, command.Version)
	case command.Aging != nil:
		return l.ageJobs(*command.Aging, command.Version)
	case command.Expire != nil:
		l.expireJobs(*command.Expire)
		l.deriveReplacements(l.Jobs)
	case command.Drain != nil && command.Drain.IsDraining:
		l.Draining[command.Drain.WorkerName] = true
	case command.Drain != nil:
		delete(l.Draining, command.Drain.WorkerName)
		delete(l.DefectiveWorkers, command.Drain.WorkerName)
	case command.Workers != nil:
		l.recordWorkers(command.Workers, command.Time)
	case command.Revoke != nil:
		for _, key := range command.Revoke.Keys {
			l.Revoked[key] = true
		}
	}
	return Effect{}
}
