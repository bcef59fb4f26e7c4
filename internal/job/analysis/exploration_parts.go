package analysis

import (
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
)

// partsKind explores one element of the list of explore.Part in its blob.
const partsKind job.Kind[partArguments] = "explore"

type partArguments struct {
	Index int
	// Output identifies the outputs of the unit and its descendants, and Audit is their share of the audit.
	Output, Audit shard
}

// scheduleParts returns the result that outputs explored, and has a child for each of its parts. Those share auditShard.
func (u *classUnit) scheduleParts(explored shardResult, auditShard shard) (job.Result, error) {
	parts, whole := explored.Exploration.Parts, explored.Shard
	explored.Exploration.Parts, explored.Shard = nil, whole.getSubshard(0, len(parts)+1)
	result, err := u.storeOutput(explored)
	if err != nil || len(parts) == 0 {
		return result, err
	}
	hash, err := u.encodeBlob(parts)
	for index := range parts {
		arguments := partArguments{index, whole.getSubshard(index+1, len(parts)+1), auditShard.getSubshard(index, len(parts))}
		result.Children = append(result.Children, partsKind.NewUnit(arguments, hash))
	}
	return result, err
}

func (u *classUnit) executeParts(arguments partArguments) (job.Result, error) {
	var parts []explore.Part
	if err := u.decodeBlob(u.blobs[0], &parts); err != nil {
		return job.Result{}, err
	}
	u.hasReplaysUnit = true // A continuation has the samples of the earlier job instead.
	explored, err := u.exploreWithOptions(arguments.Audit, explore.Options{Part: &parts[arguments.Index]})
	if err != nil {
		return job.Result{}, err
	}
	explored.Shard = arguments.Output
	return u.scheduleParts(explored, arguments.Audit)
}
