package designs

import (
	"slices"

	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

const (
	saveFile, restoreFile = "checkpoint/save.go", "checkpoint/restore.go"
	asynchronousFile      = "checkpoint/asynchronous.go"
	stepsWorkload         = "checkpoint_steps.star"
)

// restoreWithReadData makes Restore call the design's Step.ReadData.
var restoreWithReadData = overlay.Edit{
	File: restoreFile, Old: `ReadExtent(client, step.GetExtent(directory, rank))`, New: `step.ReadData(client, directory, rank)`,
}

// addRankField returns the edits that store one more value per rank in a step, in the field name+"s".
func addRankField(name, fieldType, ownValue string) []overlay.Edit {
	return []overlay.Edit{
		{File: "checkpoint/manifest.go", Old: `type Step struct {`, New: `type Step struct { ` + name + `s []` + fieldType},
		{File: saveFile, Old: `type stageStatus struct {`, New: `type stageStatus struct { ` + name + ` ` + fieldType},
		{File: saveFile, Old: `stageStatus{Options:`, New: `stageStatus{` + name + `: ` + ownValue + `, Options:`},
		{File: saveFile, Old: `s.step.Sizes[rank] = status.Size`,
			New: `s.step.Sizes[rank], s.step.` + name + `s = status.Size, append(s.step.` + name + `s[:rank], status.` + name + `)`},
	}
}

const createMarker = `if err := s.createMarker(); err != nil { return err };`

var compressedCheckpoints = Design{
	Name:        "compressed-checkpoints",
	Description: "each rank's data is a zlib stream, and a marker file tells such steps from older ones",
	Edits: []overlay.Edit{
		addSource("checkpoint/compress.go"),
		restoreWithReadData,
		{File: saveFile, Function: "Save", Old: `data: data}`, New: `data: compressData(data)}`},
		{
			File:     saveFile,
			Function: "commitStep",
			Old:      `directory := s.options.Directory`,
			New:      createMarker + `directory := s.options.Directory`,
		},
	},
	Bugs: []mutants.Mutant{
		{
			Name: "trailer-after-sync", Description: "the checksum that ends the stream is written after the fsync",
			Edits: []overlay.Edit{
				{File: saveFile, Function: "writeData", Old: `WriteAt(s.data,`, New: `WriteAt(s.data[:len(s.data)-4],`},
				{File: saveFile, Function: "writeData", Old: `return file.Sync()`,
					New: `return errors.Join(file.Sync(), file.WriteAt(s.data[len(s.data)-4:], extent.Offset+extent.Length-4))`},
			},
			Workload: stepsWorkload, Expected: mutants.CheckpointFinding, Ordering: `order write/\w+ rename/rename`,
		},
		{
			Name: "marker-after-sync", Description: "the marker is created after the sync of the step's directory",
			Edits: []overlay.Edit{
				{File: saveFile, Old: createMarker},
				{File: saveFile, Function: "commitStep", Old: `temporaryPath :=`, New: createMarker + `temporaryPath :=`},
			},
			Workload: stepsWorkload, Expected: mutants.CheckpointFinding, Ordering: `order create/\w+ rename/rename`,
		},
	},
}

var incrementalCheckpoints = Design{
	Name:        "incremental-checkpoints",
	Description: "a step refers to an earlier one for a header that has not changed",
	Edits: slices.Concat(addRankField("Header", "Header", "s.header"), []overlay.Edit{
		addSource("checkpoint/incremental.go"),
		restoreWithReadData,
		{File: saveFile, Old: `type saver struct {`, New: `type saver struct { header Header`},
		{File: saveFile, Old: `s.options.validateFields,`, New: `s.options.validateFields, s.omitHeader,`},
		{
			File: saveFile,
			Old:  `pruneSteps(s.session, directory, steps)`,
			New:  `pruneSteps(s.session, directory, appendBaseSteps(steps, steps))`,
		},
	}),
	Bugs: []mutants.Mutant{
		{
			Name: "older-base-pruned", Description: "pruning keeps only the base of the newest step",
			Edits: []overlay.Edit{
				{File: saveFile, Old: `appendBaseSteps(steps, steps)`, New: `appendBaseSteps(steps, steps[len(steps)-1:])`},
			},
			Workload: stepsWorkload, Expected: mutants.CheckpointFinding, Ordering: `atomicity unlink/unlink \S+`,
		},
		{
			Name: "leftover-trusted", Description: "a rank skips its write if an interrupted Save has left its file",
			Edits: []overlay.Edit{{File: saveFile, Function: "writeData", Old: `var file *stripefs.File`,
				New: `if _, err := s.session.GetClient().Open(extent.Path); err == nil && s.step.Layout != SharedFile { return nil }
					var file *stripefs.File`},
				{File: saveFile, Function: "prepareStep", Old: `removeInterruptedSave(s.session, directory, s.step)`, New: `error(nil)`}},
			Workload: stepsWorkload, Expected: mutants.CheckpointFinding, Title: `second crash after a restart: .*rename.*`,
		},
	},
}

var asynchronousCheckpoints = Design{
	Name:        "asynchronous-checkpoints",
	Description: "a step becomes durable in the next Save, and a restart verifies its checksums or falls back",
	Edits: slices.Concat(addRankField("Checksum", "uint32", "crc32.ChecksumIEEE(s.data)"), []overlay.Edit{
		addSource(asynchronousFile),
		{File: saveFile, Old: `"path"`, New: `"path"; "hash/crc32"`},
		{File: restoreFile, Old: `ListSteps(`, New: `listValidSteps(`},
		{File: saveFile, Old: `ListSteps(`, New: `listValidSteps(`},
		{File: saveFile, Function: "prepareStep", Old: `if err := s.makeDurablePath(`,
			New: `if err := s.syncPreviousStep(); err != nil { return err }; if err := s.makeDurablePath(`},
		{File: saveFile, Function: "writeData", Old: `return file.Sync()`, New: `return nil`},
		{File: saveFile, Old: `len(steps)-s.options.Keep`, New: `len(steps)-s.options.Keep-1`},
	}),
	Bugs: []mutants.Mutant{
		{
			Name: "last-rank-not-synced", Description: "the sync of the previous step omits the file of its last rank",
			Edits:    []overlay.Edit{{File: asynchronousFile, Old: `rank < len(previous.Sizes)`, New: `rank < len(previous.Sizes)-1`}},
			Workload: stepsWorkload, Expected: mutants.CheckpointFinding, Ordering: `durability write/\w+ checkpoint_durable|order write/\w+ rename/rename`,
		},
		{
			Name: "fallback-pruned", Description: "with keep=1 the pending step replaces the only durable one",
			Edits:    []overlay.Edit{{File: saveFile, Old: `s.options.Keep-1`, New: `s.options.Keep`}},
			Workload: stepsWorkload, Expected: mutants.CheckpointFinding, Ordering: `order write/\w+ rename/rename`,
		},
		{
			Name: "invalid-step-committed", Description: "after a restart, Save takes a step that has lost data for a committed one",
			Edits:    []overlay.Edit{{File: saveFile, Old: `listValidSteps(`, New: `ListSteps(`}},
			Workload: stepsWorkload, Expected: mutants.CheckpointFinding, Title: `save failed after a restart in checkpoint.Save`,
		},
	},
}
