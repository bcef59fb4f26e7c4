package replication

import (
	"errors"
	"slices"
	"testing"
)

// testGroup has the nodes by address. Each address is one letter.
type testGroup struct {
	t     *testing.T
	nodes map[string]*Node
}

// newTestGroup returns a group whose first member leads.
func newTestGroup(t *testing.T, addresses string) *testGroup {
	g := &testGroup{t: t, nodes: map[string]*Node{}}
	var members []Member
	for _, address := range addresses {
		members = append(members, Member{Address: string(address)})
	}
	for slot, member := range members {
		g.nodes[member.Address] = newTestNode(t, State{Slot: slot, Members: members, Origin: Founding})
	}
	g.runTicks(addresses, electionTicks)
	return g
}

func (g *testGroup) startReplacement(address, replacedAddress string) {
	replaced := g.nodes[replacedAddress]
	members := slices.Clone(replaced.members)
	members[replaced.slot] = Member{Generation: members[replaced.slot].Generation + 1, Address: address}
	g.nodes[address] = newTestNode(g.t, State{Slot: replaced.slot, Members: members})
}

func (g *testGroup) restartNodes(addresses string) {
	for _, address := range addresses {
		node := g.nodes[string(address)]
		node.beginPeerQuery(node.members[node.slot].Incarnation + 1)
	}
}

// runTicks runs and connects only the nodes at addresses. It removes those that end with ErrReplaced.
func (g *testGroup) runTicks(addresses string, tickCount int) {
	running := map[string]*Node{}
	for _, address := range addresses {
		running[string(address)] = g.nodes[string(address)]
	}
	checkError := func(address string, err error) {
		if errors.Is(err, ErrReplaced) {
			running[address], g.nodes[address], err = nil, nil, nil
		}
		requireNoError(g.t, err)
	}
	for step := range tickCount * len(addresses) {
		address := string(addresses[step%len(addresses)])
		node := running[address]
		if node == nil {
			continue
		}
		node.Tick()
		envelopes, err := node.Flush()
		checkError(address, err)
		for _, envelope := range envelopes {
			if destination := running[envelope.Members[envelope.To].Address]; destination != nil {
				checkError(envelope.Members[envelope.To].Address, destination.Receive(envelope))
				if answer := destination.AnswerNonMember(envelope); answer != nil {
					checkError(address, node.ReceiveAnswer(answer))
				}
			}
		}
	}
}

// requireMembers runs the nodes at addresses, and requires that those of expected have caught up with exactly these members.
func (g *testGroup) requireMembers(addresses, expected string) {
	g.t.Helper()
	g.runTicks(addresses, 20*electionTicks)
	for _, address := range expected {
		node, actual := g.nodes[string(address)], ""
		if node == nil {
			g.t.Fatalf("%c has been replaced", address)
		}
		for _, member := range node.members {
			actual += member.Address
		}
		if actual != expected || !node.isCurrent {
			g.t.Fatalf("%c has the members %s and isCurrent %t, expected %s", address, actual, node.isCurrent, expected)
		}
	}
}

func TestReplacementWaitsUntilTheOccupantIsSilent(t *testing.T) {
	g := newTestGroup(t, "ABC")
	g.startReplacement("D", "C")
	g.requireMembers("ABCD", "ABC")
	g.requireMembers("ABD", "ABD")
	if g.requireMembers("ABCD", "ABD"); g.nodes["C"] != nil {
		t.Error("the replaced member keeps running")
	}
}

func TestReplacementThatReachesAMinorityHasNoEffect(t *testing.T) {
	for _, minority := range []string{"AX", "DX", "ADX"} {
		g := newTestGroup(t, "ABCDE")
		g.startReplacement("X", "E")
		g.runTicks(minority, 10*electionTicks)
		g.requireMembers("ABCDE", "ABCDE")
	}
}

func TestReplacementsOfAMajorityHaveNoEffect(t *testing.T) {
	g := newTestGroup(t, "ABC")
	g.restartNodes("ABC")
	g.startReplacement("D", "B")
	g.startReplacement("E", "C")
	g.runTicks("ADE", 10*electionTicks)
	g.requireMembers("ABCDE", "ABC")
}

func TestReplacementBesideAnEmptyDiskHasNoEffect(t *testing.T) {
	g := newTestGroup(t, "ABC")
	g.nodes["B"] = newTestNode(t, State{Slot: 1, Members: g.nodes["B"].members})
	g.startReplacement("D", "C")
	g.runTicks("ABD", 10*electionTicks)
	g.requireMembers("ABCD", "ABC")
}

func TestReplacementsEndTheWaitOfRestartedMembers(t *testing.T) {
	g := newTestGroup(t, "ABCDE")
	g.restartNodes("ABC")
	g.startReplacement("X", "D")
	g.startReplacement("Y", "E")
	g.requireMembers("ABCXY", "ABCXY")
}

func TestReplacementJoinsBesideAFounderWithoutEntries(t *testing.T) {
	g := newTestGroup(t, "ABC")
	directory := t.TempDir()
	disk, _, err := OpenDisk(directory, "cluster")
	requireNoError(t, err)
	requireNoError(t, errors.Join(disk.Save(Update{Slot: 1, Members: g.nodes["B"].members, Origin: Established}), disk.Close()))
	disk, state, err := OpenDisk(directory, "cluster")
	requireNoError(t, err)
	defer disk.Close()
	g.nodes["B"] = newTestNode(t, state)
	g.startReplacement("D", "C")
	g.requireMembers("ABD", "ABD")
}

func TestOneOfTwoReplacementsOfASlotJoins(t *testing.T) {
	g := newTestGroup(t, "ABC")
	g.runTicks("AB", 2*replacementSilenceTicks)
	g.startReplacement("X", "C")
	g.startReplacement("Y", "C")
	if g.requireMembers("ABXY", "ABX"); g.nodes["Y"] != nil {
		t.Error("the second replacement keeps running")
	}
}

func TestOldDiskJoinsTheReplacementsOfAllItsPeers(t *testing.T) {
	g := newTestGroup(t, "ABC")
	backup := State{Members: slices.Clone(g.nodes["A"].members)}
	g.startReplacement("D", "B")
	g.requireMembers("ACD", "ADC")
	g.startReplacement("E", "C")
	g.requireMembers("ADE", "ADE")
	g.nodes["A"] = newTestNode(t, backup)
	g.requireMembers("ADE", "ADE")
}

func TestReplacementsJoinAlthoughMembersKnowDifferentIncarnations(t *testing.T) {
	g := newTestGroup(t, "ABCDE")
	g.restartNodes("ABCDE")
	g.runTicks("AC", electionTicks)
	g.runTicks("BD", electionTicks)
	g.startReplacement("X", "A")
	g.startReplacement("Y", "B")
	g.requireMembers("CDEXY", "XYCDE")
}

func TestBackupRejoinsAtAReusedAddress(t *testing.T) {
	g := newTestGroup(t, "ABC")
	backup := State{Members: slices.Clone(g.nodes["A"].members)}
	for _, step := range [][3]string{{"D", "B", "ADC"}, {"E", "C", "ADE"}, {"F", "A", "FDE"}, {"A", "F", "ADE"}} {
		g.startReplacement(step[0], step[1])
		g.requireMembers(step[2], step[2])
	}
	g.nodes["A"] = newTestNode(t, backup)
	g.requireMembers("ADE", "ADE")
}

// A, B and C cannot tell this from the loss of two of their three disks.
func TestReplacedDiskAndEmptyPeersFormNoGroup(t *testing.T) {
	g := newTestGroup(t, "ABC")
	founders := slices.Clone(g.nodes["B"].members)
	g.startReplacement("D", "B")
	g.requireMembers("ACD", "ADC")
	g.startReplacement("E", "C")
	g.requireMembers("ADE", "ADE")
	g.nodes["A"] = newTestNode(t, State{Members: founders})
	g.nodes["C"] = newTestNode(t, State{Slot: 2, Members: founders})
	g.restartNodes("B")
	g.runTicks("ABC", 10*electionTicks)
	if status := g.nodes["A"].GetStatus(); g.nodes["A"].raft != nil || !status.HasLostMajority {
		t.Errorf("A has joined the disk of a replaced member, with the status %+v", status)
	}
}

func TestNoNodeStartsBesideAFoundingDisk(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3), Origin: Founding})
	exchangeMessage(t, node, Envelope{From: 1}, nil)
	if exchangeMessage(t, node, Envelope{From: 2, Origin: Founding}, nil); node.raft != nil || node.origin != Established {
		t.Fatalf("the node has started Raft, or has the origin %d", node.origin)
	}
	if exchangeMessage(t, node, Envelope{From: 2}, nil); node.raft == nil {
		t.Error("the node waits although all disks are established")
	}
}
