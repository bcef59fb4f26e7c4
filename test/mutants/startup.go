package mutants

const (
	startupWorkload = "lifecycle/startup.star"
	restartFile     = "stripefs/restart.go"
	membershipFile  = "stripefs/membership.go"
	firstStartTitle = `cluster unusable after its first start `
)

// startupMutants are bugs in formatting, in the handshake and in a restart without a recovery.
var startupMutants = []Mutant{
	{
		Name: "format-skips-root-sync", Description: "a disk can count as formatted without its directories",
		Edits: newEdit(formatFile, "formatDisk", `local.Fsync("/")`, `error(nil)`), Model: "unordered",
		Workload: startupWorkload, Expected: FilesystemFinding, Title: firstStartTitle + `if .* before \w+ in formatDisk`,
	},
	{
		Name: "partial-format-kept", Description: "a server cannot repeat an interrupted formatting",
		Edits:    newEdit(formatFile, "formatIfEmpty", `clearPartialFormat(local, directories)`, `error(nil)`),
		Workload: startupWorkload, Expected: FilesystemFinding, Title: firstStartTitle + `if a crash comes between .* in formatDisk`,
	},
	{
		Name: "membership-not-synced", Description: "a cluster can be complete before its servers have durably joined",
		Edits:    newEdit(membershipFile, "storeMembership", `m.disk.Fsync(formatPath)`, `error(nil)`),
		Workload: startupWorkload, Expected: FilesystemFinding, Title: firstStartTitle + `if .* in storeMembership.*`,
	},
	{
		Name: "foreign-disk-recovered", Description: "recovery accepts the disk of another cluster",
		Edits:    newEdit(restartFile, "checkDisks", `checkMembers(statuses[0].Membership, statuses)`, `error(nil)`),
		Workload: startupWorkload, Expected: FilesystemFinding, Title: `wrong disk accepted in stripefs.Recover`,
	},
	{
		Name: "recovered-flag-never-cleared", Description: "a server that is killed after a recovery restarts without a sync",
		Edits:    newEdit(restartFile, "syncUnlessRecovered", `local.SetAttribute(formatPath, recoveredAttribute, "0")`, `nil`),
		Workload: startupWorkload, Expected: FilesystemFinding, Title: afterRestart + `durable .*`,
	},
	{
		Name: "recovery-trusts-its-flag", Description: "recovery does nothing if a power loss has undone the reset of its flag",
		Edits: newEdit(restartFile, "checkDisks", `hasNewDisk :=`,
			`if flag, _ := readNumber(disks[len(disks)-1], formatPath, recoveredAttribute); flag != 0 { return false, nil }; hasNewDisk :=`),
		Workload: startupWorkload, Expected: FilesystemFinding, Title: afterIdleStop + `unreadable name if .* in syncUnlessRecovered`,
	},
	{
		Name: "inherited-length-not-raised", Description: "fsync skips the synced length of a chunk that a killed server has extended",
		Edits: newEdit(storageFile, "handleRequest", `s.markInheritedChunks(in)`, `error(nil)`), Model: "ext4-writeback",
		Workload: startupWorkload, Expected: FilesystemFinding, Title: afterRestart + `durable data lost after fsync.*`,
	},
}
