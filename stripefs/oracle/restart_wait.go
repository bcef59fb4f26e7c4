package oracle

import (
	"fmt"
	"syscall"
	"time"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

const (
	// scenarioWaitLimit is the waitCount at which a call is taken never to return, as after a fault.
	scenarioWaitLimit = 20_000
	// realWaitLimit is the time without a change after which a scenario asks for virtual time.
	realWaitLimit = 2 * time.Second
	// exchangeDuration is the virtual time of an exchange, which lets a poll without a sleep reach its deadline.
	exchangeDuration = 100 * time.Microsecond
)

// waitMonitor is shared by the ranks of one recording.
type waitMonitor struct {
	// lastChangeTime is that of the last change or start of a Save by any rank.
	lastChangeTime time.Time
	// hasLongWait means that a rank has exceeded realWaitLimit, and that all ranks end with a panic.
	hasLongWait bool
}

// waitLimitingRank limits the waits of a Save, or all waits of a cluster with limitsWaits.
type waitLimitingRank struct {
	record.Rank
	cluster *restartedCluster
	// monitor is nil outside a recording.
	monitor *waitMonitor
	// saveDepth counts the open calls from the outermost Save on.
	saveDepth int
	// waitCount counts the exchanges since the last call that has changed something, or since the start of the Save.
	waitCount int
}

// recorderExtensions are the optional methods of a rank of the recorder.
type recorderExtensions interface {
	AcceptPieces()
	DeclareCallData(data []byte, offset int64)
	GetCanonicalID(id uint64) uint64
	GetPlacement(path string, isFile bool) (server int, isPlaced bool)
}

// recordWithWaitLimit calls recordJob with a job whose ranks are waitLimitingRanks.
func (c *restartedCluster) recordWithWaitLimit(job record.Job, recordJob func(record.Job) (*trace.Trace, error)) (*trace.Trace, error) {
	monitor, run := new(waitMonitor), job.Run
	job.Run = func(rank record.Rank) (err error) {
		defer func() {
			if monitor.hasLongWait {
				_, err = recover(), task.ErrLongWait
			}
		}()
		monitor.lastChangeTime = time.Now()
		return run(struct {
			*waitLimitingRank
			recorderExtensions
		}{&waitLimitingRank{Rank: rank, cluster: c, monitor: monitor}, rank.(recorderExtensions)})
	}
	t, err := recordJob(job)
	if monitor.hasLongWait {
		return nil, task.ErrLongWait
	}
	return t, err
}

func (r *waitLimitingRank) Exchange(requests []wire.Request) ([][]byte, error) {
	if r.saveDepth == 0 && !r.cluster.limitsWaits {
		return r.Rank.Exchange(requests)
	}
	const format = "the call does not return within %d exchanges"
	switch r.waitCount++; {
	case r.waitCount > 2*scenarioWaitLimit: // The caller retries after any error.
		panic(fmt.Sprintf(format, scenarioWaitLimit))
	case r.waitCount > scenarioWaitLimit:
		return nil, fmt.Errorf(format+": %w", scenarioWaitLimit, syscall.ETIMEDOUT)
	case r.monitor == nil:
	case r.cluster.HasVirtualTime:
		time.Sleep(exchangeDuration)
	case r.monitor.hasLongWait || time.Since(r.monitor.lastChangeTime) > realWaitLimit:
		r.monitor.hasLongWait = true
		panic(task.ErrLongWait) // The caller might retry after an error.
	}
	return r.Rank.Exchange(requests)
}

func (r *waitLimitingRank) resetWait() {
	r.waitCount = 0
	if r.monitor != nil {
		r.monitor.lastChangeTime = time.Now()
	}
}

func (r *waitLimitingRank) BeginCall(name string, site record.Site) {
	if r.saveDepth > 0 {
		r.saveDepth++
	} else if name == "checkpoint" {
		r.saveDepth = 1
		r.resetWait()
	}
	r.Rank.BeginCall(name, site)
}

func (r *waitLimitingRank) EndCall(details record.Call, isSuccessful bool) {
	r.saveDepth = max(0, r.saveDepth-1)
	if isSuccessful && changesObject(&details) {
		r.resetWait()
	}
	r.Rank.EndCall(details, isSuccessful)
}
