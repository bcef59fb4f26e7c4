package mutants

const sequenceWorkload = "lifecycle/sequences.star"

// sequenceMutants need several dependent calls, or an extreme argument.
var sequenceMutants = []Mutant{
	{
		Name: "second-replacement-not-synced", Description: "only the first replacement of a name since its last sync syncs the new entry",
		Edits: newEdit("stripefs/metadata_rename.go", "renameLocally", `source.writtenNames[in.Name] && replaced.Kind != disk.Absent`,
			`source.writtenNames[in.Name] && replaced.Kind != disk.Absent && !destination.changedNames[in.NewName]`),
		Model: "unordered", Workload: sequenceWorkload, Expected: FilesystemFinding,
		Title: `durable name lost if rename in renameLocally persists before setxattr in writeEntry`,
	},
	{
		Name: "only-nearest-ancestor-synced", Description: "a move syncs only the last ancestor of its destination",
		Edits: newEdit("stripefs/client_rename.go", "syncAncestors", `range r.ancestors`, `range r.ancestors[max(0, len(r.ancestors)-1):]`),
		Model: "unordered", Workload: sequenceWorkload, Expected: FilesystemFinding, Title: `durable name lost if .* persists before .*`,
	},
	{
		Name: "stripe-size-overflows", Description: "recovery keeps 24 bits of a stripe size",
		Edits:    newEdit(recoveryFile, "walkEntry", `entry.Layout.StripeSize+`, `entry.Layout.StripeSize%(1<<24)+`),
		Workload: sequenceWorkload, Expected: FilesystemFinding, Title: `task panicked .*`,
	},
}
