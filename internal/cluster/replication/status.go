package replication

// MemberState is the role of a member, as another member sees it.
type MemberState string

// The member states. Only the leader hears from every member regularly.
const (
	Leading     MemberState = "leader"
	Following   MemberState = "follower"
	CatchingUp  MemberState = "catching-up"
	Unreachable MemberState = "unreachable"
)

// Status is a node's view of its group.
type Status struct {
	Slot int
	Term uint64
	// Leader is the address of the presumed leader, or empty.
	Leader       string
	AppliedIndex uint64
	// IsJoining means that the node is a replacement that the group may not have committed yet.
	IsJoining bool
	Origin    Origin
	// HasLostMajority means that the node waits because most disks are empty or declared lost.
	HasLostMajority bool
	// Members is indexed by slot.
	Members []MemberStatus
}

// MemberStatus is the last known state of one member.
type MemberStatus struct {
	Member
	State    MemberState
	LogIndex uint64
}

// GetMembers returns the occupant of each slot.
func (s Status) GetMembers() (members []Member) {
	for _, member := range s.Members {
		members = append(members, member.Member)
	}
	return members
}

// GetAddresses returns the address of each slot.
func (s Status) GetAddresses() []string { return ListAddresses(s.GetMembers()) }

func (s Status) hasSender(envelope Envelope) bool {
	slot := envelope.From
	return slot >= 0 && slot < min(len(s.Members), len(envelope.Members)) && s.Members[slot].isSameMachine(envelope.Members[slot])
}

// GetStatus returns the node's view as of the last Flush.
func (n *Node) GetStatus() Status {
	status := Status{Slot: n.slot, Term: n.log.hardState.Term, AppliedIndex: n.applied.Index, Members: make([]MemberStatus, len(n.members))}
	status.IsJoining, status.Origin, status.HasLostMajority = n.isJoining(), n.origin, n.hasLostMajority && !n.isCurrent
	leaderSlot := -1
	if n.raft != nil {
		leaderSlot = toSlot(n.raft.BasicStatus().Lead)
	}
	for slot, member := range n.members {
		report, age := n.peers[slot].report, n.tick-n.peers[slot].reportTick
		if slot == n.slot {
			report, age = &Envelope{IsCurrent: n.isCurrent, Position: n.log.getPosition()}, 0
		}
		entry := MemberStatus{Member: member, State: Following}
		switch {
		case report == nil || age > electionTicks/2:
			entry.State = Unreachable
		case slot == leaderSlot:
			entry.State, status.Leader = Leading, member.Address
		case !report.IsCurrent:
			entry.State = CatchingUp
		}
		if report != nil {
			entry.LogIndex = report.Position.Index
		}
		status.Members[slot] = entry
	}
	return status
}
