package ledger

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

const maximumLostWorkerCount = 1000

// WorkerLoss is the last view of a worker process that has timed out or has been replaced by a restart.
type WorkerLoss struct {
	api.Worker
	// Uptime is that of the ledger at the loss.
	Uptime time.Duration `json:"uptime"`
}

// recordWorkers applies Command.Workers.
func (l *Ledger) recordWorkers(changes []api.Worker, now time.Time) {
	for _, change := range changes {
		if change.State != api.WorkerLost && change.State != api.WorkerStopped {
			l.Workers[change.Name] = change
			continue
		}
		if known, isKnown := l.Workers[change.Name]; !isKnown || known.Incarnation != change.Incarnation {
			continue
		}
		if delete(l.Workers, change.Name); change.State == api.WorkerLost {
			change.LostAt = now
			l.WorkerLosses = slices.DeleteFunc(l.WorkerLosses, func(loss WorkerLoss) bool { return loss.Name == change.Name })
			excessCount := max(0, len(l.WorkerLosses)+1-maximumLostWorkerCount)
			l.WorkerLosses = append(l.WorkerLosses[excessCount:], WorkerLoss{change, l.Uptime})
		}
	}
}
