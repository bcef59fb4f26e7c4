package mutants

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

const footprintSourceFile, protocolSourceFile, remoteSourceFile = "stripefs/footprint.go", "stripefs/protocol.go", "stripefs/remote.go"

const independentRanksScript = `
ranks = 8
def setup(io):
    io.write(io.create("/config"), 0, "settings")
def run(io, rank):
    io.read_file("/config")
    io.write(io.create("/part%d.tmp" % rank), 0, "data")
    io.rename("/part%d.tmp" % rank, "/part%d" % rank)
def check(io):
    io.expect("/config", 0, "settings")
`

// listingRaceScript fails only after several preemptions. Each open is a request about the root, which is not always on the server of /in.
const listingRaceScript = `
ranks = 2
def setup(io):
    io.mkdir("/in")
    io.create("/config")
def run(io, rank):
    if rank == 1:
        io.open("/config")
    io.barrier()
    if rank == 1:
        for index in range(5):
            io.mkdir("/in/item%d" % index)
    elif [len(io.list_dir("/in")) for _ in range(3)] == [1, 1, 4]:
        io.mark("seen")
def check(io):
    if io.reached("seen") and not io.exists("/in/item3"):
        fail("the item is lost")
`

const rangeRaceScript = `
ranks = 2
def setup(io):
    io.write(io.create("/flags", stripe_count = 1), 0, "-" * 200)
def run(io, rank):
    file = io.open("/flags")
    if rank == 1:
        for index in range(5):
            io.write(file, 100 + index, "x")
    elif [str(io.read(file, 100, 5)).count("x") for _ in range(3)] == [1, 1, 4]:
        io.mark("seen")
def check(io):
    if io.reached("seen") and not io.holds("/flags", 103, "x"):
        fail("the flag is lost")
`

var narrowListingEdits = []overlay.Edit{{File: footprintSourceFile, Old: `b.addAccess(instrument.UpdateAccess, directory.getVariable(listingVariable))`}}

// addResponseField returns the edits that add the field declaration to response. Each server and client runs its statement on out.
func addResponseField(declaration, serverStatement, clientStatement string) []overlay.Edit {
	return []overlay.Edit{
		{File: protocolSourceFile, Old: `Names []string`, New: "Names []string\n" + declaration},
		{File: remoteSourceFile, Function: "StartServer", Old: `return func(`, New: `var requestCount int; return func(`},
		{File: remoteSourceFile, Function: "StartServer", Old: `return wire.Encode(`, New: `requestCount++; ` + serverStatement + `; return wire.Encode(`},
		{File: remoteSourceFile, Function: "runRemoteExchanges", Old: `exchanges[index].response = out`, New: clientStatement + `; exchanges[index].response = out`},
	}
}

// addOperationToOpen returns the edits by which each open sends a new operation with the given further fields.
func addOperationToOpen(fields string) []overlay.Edit {
	return []overlay.Edit{
		{File: protocolSourceFile, Old: `opImportObject )`, New: "opImportObject\nopCheckAccess\n)"},
		{File: "stripefs/metadata.go", Function: "handleRequest", Old: `case opList:`, New: `case opCheckAccess: return nil; case opList:`},
		{File: sessionSourceFile, Function: "Open", Old: `return file.adoptChange(`, New: `if s.client.simulation == nil {
			parent, _ := s.client.Lookup(RootID, "in")
			if _, err := s.client.callMetadata(request{Operation: opCheckAccess, ID: max(parent.ID, RootID), ` + fields + `}); err != nil { return Change{}, err }
		}
		return file.adoptChange(`},
	}
}

func TestFootprintAuditComparesResultsAndRanges(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	checkChangedBuilds(t, []changedBuild{
		{
			name: "statistics-in-responses", script: independentRanksScript,
			edits: addResponseField("Count int\nLoad struct{ Average float64 }", `out.Count, out.Load.Average = requestCount, float64(requestCount)`, ""),
		},
		{
			name: "statistics-in-a-map-and-a-pointer", script: independentRanksScript,
			edits: addResponseField("Counts map[string]int\nTotal *struct{ Count int }",
				`out.Counts, out.Total = map[string]int{"requests": requestCount}, &struct{ Count int }{requestCount}`, ""),
		},
		{
			name: "names-in-a-new-field", script: listingRaceScript, title: "check",
			edits: slices.Concat(narrowListingEdits, addResponseField("Listing []string", `out.Listing, out.Names = out.Names, nil`, `out.Names = out.Listing`)),
		},
		{name: "new-operation-on-a-name", script: listingRaceScript, title: "check", edits: slices.Concat(narrowListingEdits, addOperationToOpen("Name: name"))},
		{name: "new-operation-on-the-directory", script: listingRaceScript, title: "check", edits: slices.Concat(narrowListingEdits, addOperationToOpen(""))},
		{
			name: "wrong-range", script: rangeRaceScript, title: "check",
			edits: []overlay.Edit{{File: footprintSourceFile, Old: `instrument.ReadAccess, chunk, in.Offset, in.Offset+in.Length`, New: `instrument.ReadAccess, chunk, 0, in.Length`}},
		},
	})
}

func TestFootprintAuditCoversAResultInANewNumericField(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const countStatement = `if len(out.Names) > 0 && out.Names[0] == "item0" { out.ItemCount, out.Names = len(out.Names), nil }`
	const listStatement = `for item := range out.ItemCount { out.Names = append(out.Names, fmt.Sprint("item", item)) }`
	// The root's lookup of /in tells the client whether its cached listing is current.
	cacheEdits := append(addResponseField("Version int",
		`if in.Operation != opLookup && in.Operation != opList { versions[0]++ }; out.Version = versions[0]`, ""),
		overlay.Edit{File: remoteSourceFile, Old: `var requestCount int;`, New: `var requestCount int; var versions [1]int;`},
		overlay.Edit{File: "stripefs/client.go", Old: `simulation *simulation`, New: "simulation *simulation\ncachedNames []string\ncachedID ID\ncachedVersion int"},
		overlay.Edit{File: "stripefs/client.go", Function: "List", Old: `out, err := c.callMetadata(request{Operation: opList, ID: directory})`,
			New: `out, err := c.callMetadata(request{Operation: opLookup, ID: directory, Name: "version"})
			if err == nil && out.Version > 0 && out.Version == c.cachedVersion && directory == c.cachedID { return c.cachedNames, nil }
			out, err = c.callMetadata(request{Operation: opList, ID: directory})
			c.cachedNames, c.cachedID, c.cachedVersion = out.Names, directory, out.Version`},
	)
	checkChangedBuilds(t, []changedBuild{
		{
			name: "count-of-names", script: listingRaceScript, title: "check",
			edits: slices.Concat(narrowListingEdits, addResponseField("ItemCount int", countStatement, listStatement)),
		},
		{
			name: "count-that-the-client-method-uses", script: listingRaceScript, title: "check",
			edits: slices.Concat(narrowListingEdits, addResponseField("ItemCount int", countStatement, ""),
				newEdit("stripefs/client.go", "List", "return out.Names", listStatement+"; return out.Names"),
				newEdit("stripefs/client.go", "", `"errors"`, `"errors"; "fmt"`)),
		},
		{
			name: "statistic-of-a-new-read", script: strings.Replace(independentRanksScript, "io.read_file(", "io.open(", 1),
			edits: slices.Concat(addResponseField("Count int", `out.Count = requestCount`, ""), addOperationToOpen(""),
				newEdit(footprintSourceFile, "addRequest", "case opList:", "case opCheckAccess: b.addAccess(instrument.ReadAccess, existence); case opList:")),
		},
		{
			name: "result-beside-a-statistic-in-a-struct", script: listingRaceScript, title: "check",
			edits: slices.Concat(narrowListingEdits,
				addResponseField("Status struct{ ItemCount, AccessCount int }",
					`if in.Operation == opCountNames { out.Status.ItemCount, out.Status.AccessCount, out.Names = len(out.Names), requestCount, nil }`, ""),
				newEdit(protocolSourceFile, "", "opImportObject )", "opImportObject\nopCountNames\n)"),
				newEdit("stripefs/metadata.go", "handleRequest", "case opList:", "case opList, opCountNames:"),
				newEdit(footprintSourceFile, "addRequest", "case opList:", "case opList, opCountNames:"),
				newEdit("stripefs/client.go", "List", "out, err := c.callMetadata(", `if _, isRemote := c.network.(*clientNetwork); isRemote {
					parent, _ := c.Lookup(RootID, "in")
					if parent.ID == directory {
						out, err := c.callMetadata(request{Operation: opCountNames, ID: directory})
						return []string{"item0", "item1", "item2", "item3", "item4"}[:out.Status.ItemCount], err
					}
				}
				out, err := c.callMetadata(`)),
		},
		{name: "version-of-a-cache", script: listingRaceScript, title: "check", edits: cacheEdits},
		{
			name: "statistics-in-a-slice-and-a-string", script: independentRanksScript,
			edits: addResponseField("Counts []int\nStatus string", `out.Counts, out.Status = []int{requestCount}, fmt.Sprint("requests: ", requestCount)`, ""),
		},
	})
}
