package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

const saveFile = "checkpoint/save.go"

var checkpointMutants = []Mutant{
	{
		Name:        "prune-before-commit",
		Description: "old steps are pruned before the manifest stops listing them",
		Edits: []overlay.Edit{{File: saveFile, Function: "commitStep", Old: `temporaryPath :=`,
			New: `if err := pruneSteps(s.session, directory, steps); err != nil { return err }; temporaryPath :=`}},
		Expected: CheckpointFinding, Ordering: `atomicity unlink/unlink rename/rename`,
	},
	{
		Name:        "prune-before-commit-is-durable",
		Description: "old steps are pruned between the rename of the manifest and its fsync_dir",
		Edits: []overlay.Edit{{File: saveFile, Function: "commitStep", Old: `if err := s.session.SyncDirectory(directory);`,
			New: `if err := pruneSteps(s.session, directory, steps); err != nil { return err }; if err := s.session.SyncDirectory(directory);`}},
		Expected: CheckpointFinding, Ordering: `order rename/rename unlink/unlink`,
	},
	{
		Name:        "data-not-synced",
		Description: "no rank syncs its data",
		Edits:       []overlay.Edit{{File: saveFile, Function: "writeData", Old: `return file.Sync()`, New: `return nil`}},
		Expected:    CheckpointFinding, Ordering: `order write/\w+ rename/rename`,
	},
	{
		Name:        "only-rank-0-syncs",
		Description: "only rank 0 syncs, without waiting for the other ranks' writes",
		Edits:       []overlay.Edit{{File: saveFile, Function: "writeData", Old: `return file.Sync()`, New: `if s.session.GetRank() != 0 { return nil }; return file.Sync()`}},
		Expected:    CheckpointFinding, Ordering: `order write/\w+ rename/rename`,
	},
	{
		Name:        "manifest-not-synced",
		Description: "the manifest is renamed before its content is synced",
		Edits:       []overlay.Edit{{File: saveFile, Function: "writeManifest", Old: `return file.Sync()`, New: `return nil`}},
		Expected:    CheckpointFinding, Ordering: `order write/\w+ rename/rename`,
	},
	{
		Name:        "manifest-written-in-place",
		Description: "the manifest is truncated and rewritten under its final name",
		Edits:       []overlay.Edit{{File: saveFile, Old: `path.Join(directory, temporaryManifestName)`, New: `path.Join(directory, manifestName)`}},
		Expected:    CheckpointFinding, Ordering: `atomicity create/setxattr write/setxattr`,
	},
	{
		Name:        "manifest-unlinked-first",
		Description: "the old manifest is unlinked before the new one is renamed",
		Edits: []overlay.Edit{{File: saveFile, Old: `if err := s.session.Rename(`,
			New: `if len(s.committedSteps) > 0 { if err := s.session.Unlink(path.Join(directory, manifestName)); err != nil { return err } }; if err := s.session.Rename(`}},
		Expected: CheckpointFinding, Ordering: `atomicity unlink/unlink rename/rename`,
	},
	{
		Name:        "commit-not-synced",
		Description: "Save returns without an fsync_dir after the rename of the manifest",
		Edits:       []overlay.Edit{{File: saveFile, Old: `err := s.session.SyncDirectory(directory);`, New: `err := error(nil);`}},
		Expected:    CheckpointFinding, Ordering: `durability rename/rename checkpoint|order rename/rename unlink/unlink`,
	},
	{
		Name:        "data-names-not-synced",
		Description: "the directory of a step is not synced, on a model where the sync of a file does not cover its name",
		Edits:       []overlay.Edit{{File: saveFile, Old: `err := s.session.SyncDirectory(s.step.getDirectory(directory));`, New: `err := error(nil);`}},
		Model:       "unordered",
		Expected:    CheckpointFinding, Ordering: `order create/\w+ rename/rename`, ExtraFindingCount: 1,
	},
	{
		Name:        "new-directory-not-synced",
		Description: "the name of a new checkpoint directory is not synced",
		Edits:       []overlay.Edit{{File: saveFile, Old: `return s.session.SyncDirectory(path.Dir(directory))`, New: `return nil`}},
		Model:       "unordered",
		Expected:    CheckpointFinding, Ordering: `durability mkdir/\w+ checkpoint|order mkdir/\w+ rename/rename`,
	},
	{
		Name:        "return-before-commit",
		Description: "the other ranks return while rank 0 commits",
		Edits: []overlay.Edit{
			{File: saveFile, Old: `s.writeData, s.commitStep}`, New: `s.writeData}`},
			{File: saveFile, Function: "runStages", Old: `return nil`, New: `return s.commitStep()`},
		},
		Expected: CheckpointFinding, Ordering: `durability rename/rename checkpoint`,
	},
	{
		Name:        "restore-takes-oldest-step",
		Description: "restore reads the first step of the manifest",
		Edits:       []overlay.Edit{{File: "checkpoint/restore.go", Old: `&steps[len(steps)-1]`, New: `&steps[0]`}},
		Expected:    CheckpointFinding, Title: `checkpoint lost in checkpoint.FindLatest`,
	},
}
