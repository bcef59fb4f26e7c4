package main

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/count/listing"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

type listedState struct {
	listing.Entry
	Witness string `json:"witness"`
}

func (w *workspace) listStates(arguments ...string) (entries []listedState) {
	w.Helper()
	for line := range strings.Lines(w.runCommand(0, append([]string{"states", "--json"}, arguments...)...).stdout) {
		var entry listedState
		w.requireSuccess(json.Unmarshal([]byte(line), &entry))
		entries = append(entries, entry)
	}
	return entries
}

func TestStatesListsEachStateOnce(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writePattern("log.star", "append_log", night.Parameters{Bug: "no_sync", Ranks: 1, Steps: 2, Writes: 1, TransferSize: 5000, StripeCount: 2, StripeSize: 4096})
	w.runCommand(0, "record", "log.star", "--output-directory", ".")
	for _, options := range [][]string{{"--engine", "classes"}, {"--engine", "explicit"}, {"--engine", "explicit", "--state-budget", "40"}} {
		arguments := append([]string{"log.trace"}, options...)
		states := w.parseReports(w.runCommand(1, append([]string{"check", "--json"}, arguments...)...).stdout, 1)[0].States
		isListed := map[string]bool{}
		for verdict, expected := range map[string]report.Count{"passed": states.Passed, "failed": states.Failed, "unexplorable": states.Unexplorable} {
			selection := slices.Concat(arguments, []string{"--verdict", verdict, "--limit", "100000"})
			entries := w.listStates(selection...)
			for index, entry := range entries {
				if isListed[fmt.Sprint(entry.Crash)] || entry.Index.String() != fmt.Sprint(index) {
					t.Fatalf("%q: entry %d is repeated or has another index: %+v", selection, index, entry)
				}
				isListed[fmt.Sprint(entry.Crash)] = true
			}
			var classSum report.Count
			for _, class := range w.listStates(append(selection, "--classes")...) {
				classSum = classSum.Add(class.Count)
			}
			if fmt.Sprint(len(entries)) != expected.String() || classSum.String() != expected.String() {
				t.Errorf("%q: %d states, and %s in classes, expected %s", selection, len(entries), classSum, expected)
			}
			if status, isJudged := map[string]int{"passed": 0, "failed": 1}[verdict]; isJudged {
				offset := len(entries) / 2
				for index, entry := range w.listStates(append(selection, "--offset", fmt.Sprint(offset), "--limit", "2", "--witness-directory", "w")...) {
					if fmt.Sprint(entry.Entry) != fmt.Sprint(entries[offset+index].Entry) {
						t.Errorf("%q: state %d is %+v from an offset, but %+v from the start", selection, offset+index, entry, entries[offset+index])
					}
					w.runCommand(status, "replay", entry.Witness)
				}
			}
		}
	}
}

func TestStatesOfAClusterJobHaveIndexesOfAnySize(t *testing.T) {
	w := newWorkspace(t)
	w.writePattern("big.star", "juicefs", night.Parameters{Bug: "no_sync", Ranks: 3, Steps: 2, Writes: 1, TransferSize: 200000, StripeCount: 10, StripeSize: 65536})
	w.startCluster()
	submitted := w.parseReports(w.runCommand(1, "submit", "big.star", "--json").stdout, 1)[0]
	last := new(big.Int).Sub(submitted.States.Failed.ToInt(), big.NewInt(1))
	entries := w.listStates(submitted.JobID, "--offset", last.String(), "--witness-directory", "w")
	if last.IsUint64() || len(entries) != 1 || entries[0].Index.String() != last.String() {
		t.Fatalf("the states from %s are %+v, expected only that one", last, entries)
	}
	w.runCommand(1, "replay", entries[0].Witness)
	if local := w.listStates("big.star", "--offset", last.String()); fmt.Sprint(local[0].Entry) != fmt.Sprint(entries[0].Entry) {
		t.Errorf("the last state is %+v on this machine, but %+v in the cluster", local[0], entries[0])
	}
	w.requireText(w.runCommand(0, "states", submitted.JobID, "--classes", "--limit", "1").stdout, "class of ", submitted.Findings[0].ID)
	w.requireText(w.runCommand(2, "states", submitted.JobID, "--offset", "1e9").stderr, "--offset")
	w.requireText(w.runCommand(2, "states", "absent").stderr, "absent")
	w.requireText(w.runCommand(2, "states", "absent.star").stderr, "absent.star")
}
