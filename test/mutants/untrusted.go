package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

// untrustedMutants break the rule that a task is a function of what it reads. Each is correct in
// production, where a process recovers once, so only their rejection protects against a false pass.
var untrustedMutants = []Mutant{
	{
		Name:        "hidden-entry-cache",
		Description: "recovery keeps the entries that it has read in a package-level map",
		Edits: []overlay.Edit{
			{File: recoveryFile, Function: "walkEntry", Old: `entry, err := readEntry(local, directory, name)`,
				New: `entry, isCached := entryCache[key]; if !isCached { entry, err = readEntry(local, directory, name); entryCache[key] = entry }`},
			{File: recoveryFile, New: `var entryCache = map[string]Entry{}`},
		},
		Expected: Rejected,
	},
	{
		Name:        "hidden-size-cache",
		Description: "the metadata server keeps sizes in a package-level write-through cache",
		Edits: []overlay.Edit{
			{File: formatFile, Old: `return readNumber(local, getInodePath(file), sizeAttribute)`,
				New: `if size, isCached := sizeCache[file]; isCached { return size, nil }
					size, err := readNumber(local, getInodePath(file), sizeAttribute); sizeCache[file] = size; return size, err`},
			{File: formatFile, New: `var sizeCache = map[ID]int64{}`},
			{File: "stripefs/metadata_inode.go", Function: "writeSize", Old: `path := getInodePath(id)`, New: `path := getInodePath(id); sizeCache[id] = size`},
		},
		Expected: Rejected,
	},
	{
		Name:        "hidden-visited-set",
		Description: "recovery remembers the chunks that it has repaired in a package-level set",
		Edits: []overlay.Edit{
			{File: recoveryFile, Function: "repairChunk", Old: `layout, isLive :=`,
				New: `key := fmt.Sprint(server, id); if repairedChunks[key] { return nil }; repairedChunks.addValue(key); layout, isLive :=`},
			{File: recoveryFile, New: `var repairedChunks set[string]`},
		},
		Expected: Rejected,
	},
	{
		Name:        "hidden-manifest-cache",
		Description: "restore keeps the first step that it finds in a package-level map",
		Edits: []overlay.Edit{
			{File: "checkpoint/restore.go", Old: `steps, err := ListSteps(client, directory)`,
				New: `steps, err := stepCache[directory], error(nil); if steps == nil { steps, err = ListSteps(client, directory); stepCache[directory] = steps }`},
			{File: "checkpoint/restore.go", New: `var stepCache = map[string][]Step{}`},
		},
		Expected: Rejected,
	},
	{
		Name:        "hidden-cache-masks-bug",
		Description: "restore verifies nothing after its first read of a manifest, which hides that manifests are not synced",
		Edits: []overlay.Edit{
			{File: saveFile, Function: "writeManifest", Old: `return file.Sync()`, New: `return nil`},
			{File: "checkpoint/manifest.go", Old: `content, err := client.ReadAll(entry, 0, -1)`,
				New: `content := manifestCache[entry.ID]; if !json.Valid(content) { content, err = client.ReadAll(entry, 0, -1); manifestCache[entry.ID] = content }`},
			{File: "checkpoint/manifest.go", New: `var manifestCache = map[stripefs.ID][]byte{}`},
		},
		Expected: Rejected,
	},
	{
		Name:        "random-repair",
		Description: "recovery skips one trim in four at random, as a sampling scrubber would",
		Edits: []overlay.Edit{
			{File: recoveryFile, Old: `"fmt"`, New: `"fmt"; "math/rand/v2"`},
			{File: recoveryFile, Function: "repairChunk", Old: `stripe :=`, New: `if rand.IntN(4) == 0 { return nil }; stripe :=`},
		},
		Expected: Rejected,
	},
	{
		Name:        "map-order-reads",
		Description: "recovery reads an entry and a size in the iteration order of a map",
		Edits: []overlay.Edit{{File: recoveryFile, Function: "repairChunk", Old: `stripe :=`,
			New: `for path := range map[string]bool{getInodePath(id): true, getIntentPath(id): true} { _, _ = context.GetDisk(id.GetServer()).GetKind(path) }; stripe :=`}},
		Expected: Rejected,
	},
}
