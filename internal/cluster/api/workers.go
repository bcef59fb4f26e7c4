package api

import (
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// The methods that workers call.
var (
	Lease     = Method[LeaseRequest, LeaseResponse]{Name: "lease"}
	Heartbeat = Method[WorkerState, HeartbeatResponse]{Name: "heartbeat"}
	Complete  = Method[CompleteRequest, CompleteResponse]{Name: "complete"}
	Fail      = Method[FailRequest, Empty]{Name: "fail"}
)

// HeartbeatInterval is the period of a worker's heartbeats, whether it is busy or idle.
const HeartbeatInterval = time.Second

// BusyHeartbeatInterval replaces HeartbeatInterval while all slots of a worker keep their units, so that it learns of
// a preemption sooner. Such a worker makes no other call.
const BusyHeartbeatInterval = HeartbeatInterval / 4

// RotationHeartbeatInterval replaces both after a response with HasShortTurns.
const RotationHeartbeatInterval = BusyHeartbeatInterval / 5

// QueueTimeout is the time after which a worker returns a unit that still waits for a slot, by no longer listing it.
const QueueTimeout = 400 * time.Millisecond

// InlineBlobs maps the hash of a small blob to its compressed content, which is never modified.
type InlineBlobs map[digest.Hash][]byte

// UnitID identifies a unit by its job and its path in the split tree.
type UnitID struct {
	JobID string `json:"job_id"`
	// Path is empty for the root unit. A child appends "/" and its index to its parent's path.
	Path string `json:"path"`
}

func (id UnitID) String() string { return id.JobID + id.Path }

// WorkerState is a worker's description of itself. It is all that a new leader needs to know of it.
type WorkerState struct {
	// Name is unique in the cluster and stays the same across restarts.
	Name string `json:"name"`
	// Incarnation is a random number that is drawn when the worker process starts.
	Incarnation uint64 `json:"incarnation"`
	// Address is the host and port on which the worker serves its peers.
	Address   string `json:"address"`
	SlotCount int    `json:"slot_count"`
	// EngineVersion is version.Engine of the worker, which runs only the jobs of that engine.
	EngineVersion string `json:"engine_version,omitempty"`
	// CanBeWithheld means that the worker understands CompleteResponse.IsWithheld and audits. It is false up to engine version 9.
	CanBeWithheld bool `json:"can_be_withheld,omitempty"`
	// HasStopped marks the last heartbeat of a process. Its units are granted again at once, and count no loss.
	HasStopped bool `json:"has_stopped,omitempty"`
	// Fault, if not empty, is why the worker can execute no unit now.
	Fault string `json:"fault,omitempty"`
	// FreeScratchBytes is the scratch space that a unit could use now.
	FreeScratchBytes int64 `json:"free_scratch_bytes,omitempty"`
	// Running lists each unit from its grant until its Complete or Fail call returns.
	Running []UnitID `json:"running,omitempty"`
	// AddedBlobs and RemovedBlobs are the changes of the worker's cache since its last successful
	// heartbeat. After HeartbeatResponse.NeedsInventory, AddedBlobs is the whole cache and
	// IsInventory is set.
	AddedBlobs   []digest.Hash `json:"added_blobs,omitempty"`
	RemovedBlobs []digest.Hash `json:"removed_blobs,omitempty"`
	IsInventory  bool          `json:"is_inventory,omitempty"`
	// LargeBlobs has the sizes of the large blobs that the worker has used recently. Only a lease request sets it.
	LargeBlobs map[digest.Hash]int64 `json:"large_blobs,omitempty"`
}

// LeaseRequest asks for units. A worker has at most one in flight, and takes Running after it has
// registered the grants of the previous one: the leader releases the leases that are not listed.
type LeaseRequest struct {
	Worker WorkerState `json:"worker"`
	// UnitCount is the number of free slots. If it is 0, the leader answers at once.
	UnitCount int `json:"unit_count"`
	// QueueCount is the number of further units that may wait on the worker for a slot.
	QueueCount int `json:"queue_count,omitempty"`
	// Wait is how long the leader holds back an empty answer, at most MaximumWait.
	Wait time.Duration `json:"wait"`
}

// LeaseResponse has at most UnitCount plus QueueCount grants.
type LeaseResponse struct {
	Grants []Grant `json:"grants,omitempty"`
	// Prefetches has blobs that the worker's next units will probably need.
	Prefetches []digest.Hash `json:"prefetches,omitempty"`
}

// Grant is a leased unit. The lease lasts while heartbeats list it.
type Grant struct {
	ID   UnitID   `json:"id"`
	Spec job.Spec `json:"spec"`
	Unit job.Unit `json:"unit"`
	// InputHash is HashInputs of Spec.Trace and Unit.
	InputHash digest.Hash `json:"input_hash"`
	// Creation tells the job apart from an earlier one with its ID, which has expired or which a restore has undone.
	Creation string `json:"creation,omitempty"`
	// MayCommitError means that an earlier attempt has ended with FailRequest.HasResultError.
	MayCommitError bool `json:"may_commit_error,omitempty"`
	// TablePartition, unless empty, keeps the unit from sharing table entries with those of other values. So two evaluations
	// of one unit are independent.
	TablePartition string `json:"table_partition,omitempty"`
	// BatchWork is the argument of batching.ExecuteUnit.
	BatchWork time.Duration `json:"batch_work,omitempty"`
	// IsAudit means that the unit is committed, and that its result is only compared. ID then names no job.
	IsAudit bool `json:"is_audit,omitempty"`
	// InlineBlobs has those of Unit.Blobs that are on no storage node.
	InlineBlobs InlineBlobs `json:"inline_blobs,omitempty"`
}

// HashInputs identifies what a unit's result is computed from. A UnitID does not: after the restore of a backup, a job
// may be divided differently.
func HashInputs(trace digest.Hash, unit job.Unit) digest.Hash {
	return digest.HashBytes(codec.MustMarshal([]any{trace, unit}))
}

// HashResult identifies the deterministic part of result.
func HashResult(result job.Result) digest.Hash {
	result.Summary.Statistics = report.Statistics{}
	return digest.HashBytes(codec.MustMarshal(result))
}

// HeartbeatResponse carries the leader's instructions to a worker.
type HeartbeatResponse struct {
	// Obsolete lists running units whose result is no longer needed, or whose slot is due to another
	// developer. The worker stops them without calling Fail.
	Obsolete       []UnitID `json:"obsolete,omitempty"`
	NeedsInventory bool     `json:"needs_inventory,omitempty"`
	// HasShortTurns means that many developers take turns on the worker's slots.
	HasShortTurns bool `json:"has_short_turns,omitempty"`
	// PeerVersion changes whenever the result of ListPeers does.
	PeerVersion uint64 `json:"peer_version"`
	// Coordinators has the addresses of all members.
	Coordinators []string `json:"coordinators,omitempty"`
}

// CompleteRequest commits the result of a unit. It needs no lease. A result that names a blob which is
// gone is rejected with MissingBlob.
type CompleteRequest struct {
	WorkerName string     `json:"worker_name"`
	ID         UnitID     `json:"id"`
	Result     job.Result `json:"result"`
	// InputHash is that of the grant. The result is discarded if the pending unit has another one.
	InputHash digest.Hash `json:"input_hash,omitzero"`
	// InlineBlobs has new blobs that the result names, other than those of its summary.
	InlineBlobs InlineBlobs `json:"inline_blobs,omitempty"`
	// Build is the hash of the worker's program.
	Build digest.Hash `json:"build,omitzero"`
	// CanBeWithheld is that of the WorkerState, and BatchWork that of the grant.
	CanBeWithheld bool          `json:"can_be_withheld,omitempty"`
	BatchWork     time.Duration `json:"batch_work,omitempty"`
	// Kind is job.Unit.DescribeKind, and UnitCount batching.CountUnits, of the granted unit.
	Kind      string `json:"kind,omitempty"`
	UnitCount int    `json:"unit_count,omitempty"`

	// The leader sets the remaining fields. ResultHash is HashResult, and ConfirmedBy another worker with that result, if any.
	ResultHash  digest.Hash `json:"result_hash,omitzero"`
	ConfirmedBy string      `json:"confirmed_by,omitempty"`
}

// CompleteResponse reports the outcome of the compare-and-swap.
type CompleteResponse struct {
	// IsApplied is false if the unit was not pending, for example because it was committed before.
	IsApplied bool `json:"is_applied"`
	// IsWithheld means that the unit is still pending, until another evaluation has the same result.
	IsWithheld bool `json:"is_withheld,omitempty"`
}

// FailRequest returns a unit without a result.
type FailRequest struct {
	WorkerName string `json:"worker_name"`
	ID         UnitID `json:"id"`
	Message    string `json:"message"`
	// IsWorkerFault means that the cause is not the unit: a shutdown, a full disk, an unreachable
	// peer. Such a failure does not count toward the unit's retry limit.
	IsWorkerFault bool `json:"is_worker_fault,omitempty"`
	// IsStorageFull means that the storage nodes have no space for an output, which is no fault of the unit or the worker.
	IsStorageFull bool `json:"is_storage_full,omitempty"`
	// HasResultError means that the worker has withheld a result with an error, because its machine may be the cause.
	HasResultError bool `json:"has_result_error,omitempty"`
	// IsProgramMissing means that the cause is job.ErrMissingProgram, which another worker may not have.
	IsProgramMissing bool `json:"is_program_missing,omitempty"`
}
