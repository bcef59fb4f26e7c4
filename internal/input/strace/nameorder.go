package strace

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
)

// The results of a rename and of an overlapping open or rename do not always tell their order. The paths that strace prints
// for later uses of the descriptor do, and so does the final content of the files.

// maxOrderTrialCount bounds the passes over the log that search for that order.
const maxOrderTrialCount = 1000

// matchRenamedOpens finds the pending opens whose file a pending rename has moved before strace named it.
func (m *model) matchRenamedOpens() {
	for _, open := range m.pendingCalls {
		use := &open.names
		if use.requested == "" || !slices.ContainsFunc(m.pendingCalls, func(rename *call) bool {
			return rename.names.created != "" && isAtOrBelow(rename.names.removed, use.requested)
		}) {
			continue
		}
		*use = open.getOpenUse(use.requested)
		use.precedesRemoval, use.isRenamed = true, true
	}
}

// nameRace holds calls that may have taken effect before later, although the model has applied them after it.
type nameRace struct {
	earlier []*call
	later   *call
}

// addNameRaces registers the races of c, which is taking effect, with each pending call and with all.
func (m *model) addNameRaces(c *call) {
	changesOperand := func(change, other *call) bool {
		return change.names.removed != "" && !other.names.isObservation && slices.ContainsFunc(other.names.listPaths(), func(name string) bool {
			return m.locatePath(name).server != untraced && (isAtOrBelow(change.names.removed, name) || isAtOrBelow(change.names.created, name))
		})
	}
	var earlier []*call
	for _, other := range m.pendingCalls {
		if changesOperand(c, other) || changesOperand(other, c) {
			m.nameRaces, earlier = append(m.nameRaces, nameRace{[]*call{other}, c}), append(earlier, other)
		}
	}
	if len(earlier) > 1 {
		m.nameRaces = append(m.nameRaces, nameRace{earlier, c})
	}
}

// verifyWrittenFile compares the file of a write that is beginning with the path that strace has printed for it.
func (m *model) verifyWrittenFile(c *call) {
	if !strings.Contains(c.name, "write") || c.entryLine < m.lastRemovalLine || len(m.nameRaces) == 0 {
		return
	}
	if d := c.getDescriptor(0); d.description != nil && d.description.file != nil {
		if named := m.findFile(m.locatePath(d.target)); named != nil && (named == d.description.file) == d.isDeleted {
			m.contradictedPaths = append(m.contradictedPaths, d.target)
		}
	}
}

// countContradictions returns the number of writes and of final files that contradict the model.
func (m *model) countContradictions() int {
	count := len(m.contradictedPaths)
	for _, f := range m.files {
		if len(f.names) == 0 || m.namespace.GetKind(f.inode) != disk.File {
			continue
		}
		if data, err := os.ReadFile(m.getAbsolutePath(f)); err != nil || !bytes.Equal(data, f.readRange(0, f.size)) {
			count++
		}
	}
	return count
}

// searchNameOrder is modelCalls, and reverses each race whose other order has fewer contradictions.
func (r *recording) searchNameOrder(calls []*call) (*model, error) {
	var reversed []nameRace
	modelOrder := func(races []nameRace) (*model, error) {
		for _, c := range calls {
			c.effectTime, c.err = logTime{line: c.exitLine}, nil
		}
		for _, race := range races {
			for _, earlier := range race.earlier {
				earlier.moveBefore(race.later)
			}
		}
		r.formats, r.outputs = nil, nil
		return r.modelCalls(calls)
	}
	m, err := modelOrder(nil)
	if err != nil || len(m.nameRaces) == 0 {
		return m, err
	}
	bestCount, races, trialCount := m.countContradictions(), m.nameRaces, 0
	for ; bestCount > 0 && len(races) > 0 && trialCount < maxOrderTrialCount; trialCount++ {
		candidate := append(slices.Clip(reversed), races[len(races)-1])
		races = races[:len(races)-1]
		if m, err := modelOrder(candidate); err == nil {
			if count := m.countContradictions(); count < bestCount {
				bestCount, reversed, races = count, candidate, slices.Concat(m.nameRaces, races)
			}
		}
	}
	if trialCount > 0 {
		m, err = modelOrder(reversed)
	}
	if err == nil && len(m.contradictedPaths) > 0 {
		err = fmt.Errorf("the order of concurrent opens and renames of %s is unknown; trace the command again", m.contradictedPaths[0])
	}
	return m, err
}
