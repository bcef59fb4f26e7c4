package coordinator_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
)

var errPowerLoss = errors.New("power loss during a write")

// simulatedCoordinator is one machine. It is its node's replication.Storage and replication.StateMachine.
type simulatedCoordinator struct {
	simulation *simulation
	address    string
	slot       int

	disk      replication.State
	snapshots map[replication.Position][]byte
	// backups has earlier states of disk.
	backups []replication.State
	// isStale means that the machine has lost state and has not caught up.
	isStale bool

	// node and state are nil while the process is down.
	node              *replication.Node
	state             *scheduler.Machine
	isWritingSnapshot bool
	isFlushScheduled  bool
	pausedUntil       time.Duration
	clockOffset       time.Duration
}

func (s *simulation) startCoordinators(slotCount int) {
	var members []replication.Member
	for slot := range slotCount {
		members = append(members, replication.Member{Address: fmt.Sprint("coordinator-", slot)})
	}
	for slot := range members {
		s.machines = append(s.machines, s.addCoordinator(slot, members))
	}
}

func (s *simulation) addCoordinator(slot int, members []replication.Member) *simulatedCoordinator {
	c := &simulatedCoordinator{
		simulation: s,
		address:    members[slot].Address,
		slot:       slot,
		disk:       replication.State{Slot: slot, Members: members},
	}
	c.backups, s.hosts[c.address] = []replication.State{c.disk}, c
	if members[slot].Generation == 0 {
		c.disk.Origin = replication.Founding // The empty disk in backups does not found the group.
	}
	c.startProcess()
	// Each machine's clock has its own rate.
	s.repeatEvent(replication.TickInterval/2+s.drawDuration(replication.TickInterval), func() {
		if c.pausedUntil <= s.now {
			c.runInput(func() error { c.node.Tick(); return nil })
		}
	})
	s.repeatEvent(100*time.Millisecond, func() { c.advanceScheduler(100 * time.Millisecond) })
	return c
}

func (c *simulatedCoordinator) startProcess() {
	c.state, c.snapshots, c.isWritingSnapshot = scheduler.NewMachine(), map[replication.Position][]byte{}, false
	var err error
	c.node, err = replication.NewNode(replication.Config{
		State:             c.disk,
		Storage:           c,
		StateMachine:      c,
		Nonce:             c.simulation.random.Uint64(),
		SnapshotThreshold: 4096,
		Logger:            slog.New(slog.NewTextHandler(c, &slog.HandlerOptions{Level: slog.LevelError})),
	})
	c.simulation.requireCondition(err == nil, "start of %s: %v", c.address, err)
}

// performDeferredCleanup stops the machines whose replacement is not committed.
func (s *simulation) performDeferredCleanup() {
	for _, c := range s.listHosts() {
		if c.node == nil {
			continue
		}
		hasCommittedReplacement := func(other *simulatedCoordinator) bool {
			return other.slot != c.slot && other.disk.Members[c.slot].Generation > c.backups[0].Members[c.slot].Generation
		}
		if s.machines[c.slot] != c && !slices.ContainsFunc(s.machines, hasCommittedReplacement) {
			s.counts["deferred stop"]++
			c.crashProcess()
		}
	}
}

// Write receives the errors that the node logs. Only the loss of a majority of the disks may cause one.
func (c *simulatedCoordinator) Write(line []byte) (int, error) {
	c.simulation.requireCondition(c.simulation.staleLimit > len(c.disk.Members)/2, "%s", line)
	return len(line), nil
}

// crashProcess kills the process. It restarts after a while, maybe with an empty or an old disk.
func (c *simulatedCoordinator) crashProcess() {
	s := c.simulation
	if c.node == nil {
		return
	}
	c.node, c.state, c.pausedUntil = nil, nil, 0
	s.scheduleEvent(s.drawDuration([]time.Duration{20 * time.Millisecond, time.Second, 4 * time.Second}[s.random.IntN(3)]), func() {
		if s.machines[c.slot] != c {
			return
		}
		if c.canLoseState() && s.drawFault(60) {
			name, index := "old disk", s.random.IntN(len(c.backups))
			if s.drawFault(40) {
				name, index = "empty disk", 0
			}
			c.disk, c.isStale = c.backups[index], true
			s.counts[name]++
		}
		c.startProcess()
	})
}

func (c *simulatedCoordinator) canLoseState() bool {
	staleCount := 1
	for _, other := range c.simulation.machines {
		if other != c && other.isStale {
			staleCount++
		}
	}
	return staleCount <= c.simulation.staleLimit
}

// runInput passes an input to the process, if there is one, as soon as it is not paused.
func (c *simulatedCoordinator) runInput(input func() error) {
	s, node := c.simulation, c.node
	switch {
	case node == nil:
	case c.pausedUntil > s.now:
		s.scheduleEvent(c.pausedUntil-s.now, func() {
			if c.node == node {
				c.runInput(input)
			}
		})
	case c.checkError(input()) && !c.isFlushScheduled:
		// The delay lets several inputs share a flush.
		c.isFlushScheduled = true
		s.scheduleEvent(s.drawDuration(3*time.Millisecond), c.flushNode)
	}
}

func (c *simulatedCoordinator) checkError(err error) bool {
	if err != nil {
		isReplaced := errors.Is(err, replication.ErrReplaced) && c.simulation.machines[c.slot] != c
		c.simulation.requireCondition(isReplaced || errors.Is(err, errPowerLoss), "%s stopped: %v", c.address, err)
		c.crashProcess()
	}
	return err == nil
}

func (c *simulatedCoordinator) flushNode() {
	s, node := c.simulation, c.node
	if c.isFlushScheduled = false; node == nil {
		return
	}
	envelopes, err := node.Flush()
	if !c.checkError(err) {
		return
	}
	if c.isStale && node.GetStatus().Members[c.slot].State != replication.CatchingUp {
		c.isStale = false
	}
	runIfSameProcess := func(input func() error) {
		if c.node == node {
			c.runInput(input)
		}
	}
	for _, envelope := range envelopes {
		destination := s.hosts[envelope.Members[envelope.To].Address]
		s.sendMessage(c.address, destination.address, func() {
			destination.runInput(func() error {
				if answer := destination.node.AnswerNonMember(envelope); answer != nil {
					s.sendMessage(destination.address, c.address, func() { runIfSameProcess(func() error { return node.ReceiveAnswer(answer) }) })
				}
				return destination.node.Receive(envelope)
			})
		})
		// The report need not be true: a delivered envelope can still be dropped by its receiver.
		if envelope.HasSnapshot || s.drawFault(1) {
			s.scheduleEvent(s.drawDuration(200*time.Millisecond), func() {
				runIfSameProcess(func() error { node.ReportDelivery(envelope, !s.drawFault(30)); return nil })
			})
		}
	}
	if c.isWritingSnapshot {
		return
	}
	if write := node.BeginSnapshot(); write != nil {
		c.isWritingSnapshot = true
		s.scheduleEvent(s.drawDuration(time.Second), func() {
			runIfSameProcess(func() error {
				snapshot, err := write()
				c.isWritingSnapshot = false
				return errors.Join(err, node.FinishSnapshot(snapshot))
			})
		})
	}
}

func (c *simulatedCoordinator) advanceScheduler(elapsed time.Duration) {
	if c.node != nil && c.state.Scheduler != nil && c.pausedUntil <= c.simulation.now {
		for _, command := range c.state.Scheduler.AdvanceClock(elapsed) {
			c.proposeCommand(command, func(ledger.Effect) {})
		}
	}
}

// proposeCommand calls finish only if the command is committed.
func (c *simulatedCoordinator) proposeCommand(command ledger.Command, finish func(ledger.Effect)) {
	c.runInput(func() error {
		data, err := command.Encode(time.Unix(1e9, 0).Add(c.simulation.now + c.clockOffset))
		c.node.Propose(data, func(result any, err error) {
			if err == nil {
				c.simulation.observedRevision = max(c.simulation.observedRevision, c.state.Ledger.Revision)
				finish(result.(ledger.Effect))
			}
		})
		return err
	})
}

func (c *simulatedCoordinator) encodeLedger() []byte {
	data, err := c.state.Capture()()
	c.simulation.requireCondition(err == nil, "encode ledger: %v", err)
	return data
}

func (c *simulatedCoordinator) Save(update replication.Update) error {
	s := c.simulation
	losesPower := s.drawFault(1) && s.drawFault(20)
	if losesPower {
		s.counts["failed write"]++
		if s.drawFault(50) {
			return errPowerLoss
		}
	}
	disk := &c.disk
	disk.Origin = update.Origin
	disk.Members, disk.HardState, disk.Entries = slices.Clone(update.Members), update.HardState, slices.Clone(disk.Entries)
	if update.Snapshot.Index > 0 {
		disk.Entries = disk.Entries[min(len(disk.Entries), int(update.Snapshot.Index-disk.Snapshot.Position.Index)):]
		disk.Snapshot = replication.Snapshot{Position: update.Snapshot, Data: c.snapshots[update.Snapshot]}
	}
	if update.DiscardsLog {
		disk.Entries = nil
		s.counts["received snapshot"]++
	}
	if len(update.Entries) > 0 {
		disk.Entries = append(disk.Entries[:update.Entries[0].GetIndex()-disk.Snapshot.Position.Index-1], update.Entries...)
	}
	if s.drawFault(10) {
		c.backups = append(c.backups, c.disk)
	}
	if losesPower {
		return errPowerLoss
	}
	return nil
}

func (*simulatedCoordinator) GetSaveDuration() time.Duration { return 0 }

func (c *simulatedCoordinator) WriteSnapshot(snapshot replication.Snapshot) error {
	c.snapshots[snapshot.Position] = snapshot.Data
	return nil
}

func (c *simulatedCoordinator) Apply(index uint64, command []byte) (any, error) {
	s, hash := c.simulation, digest.HashBytes(command)
	if first, isKnown := s.commands[index]; isKnown {
		s.requireCondition(first == hash, "%s applied another command at index %d", c.address, index)
	}
	s.commands[index] = hash
	return c.state.Apply(index, command)
}

func (c *simulatedCoordinator) RunExclusively(apply func() error) error { return apply() }

func (c *simulatedCoordinator) Capture() func() ([]byte, error) { return c.state.Capture() }

func (c *simulatedCoordinator) Restore(data []byte) error { return c.state.Restore(data) }

func (c *simulatedCoordinator) SetLeading(isLeading bool) {
	s := c.simulation
	c.state.SetLeading(isLeading)
	if isLeading {
		s.counts["election"]++
	}
}

// selectFaultTarget prefers the leader, whose faults matter most.
func (s *simulation) selectFaultTarget() *simulatedCoordinator {
	for _, c := range s.machines {
		if c.node != nil && c.state.Scheduler != nil && s.drawFault(40) {
			return c
		}
	}
	return s.machines[s.random.IntN(len(s.machines))]
}

func (s *simulation) injectFault() {
	if !s.isFaulty {
		return
	}
	target := s.selectFaultTarget()
	switch s.random.IntN(14) {
	case 0, 1, 2:
		target.crashProcess()
	case 3:
		for _, c := range s.machines {
			if s.drawFault(70) {
				c.crashProcess()
			}
		}
	case 4:
		target.pausedUntil = s.now + s.drawDuration(5*time.Second)
	case 5, 6, 7:
		// Each direction of each of the victim's links fails by itself.
		for _, address := range slices.Sorted(maps.Keys(s.hosts)) {
			for _, link := range [][2]string{{target.address, address}, {address, target.address}} {
				if s.drawFault(65) {
					s.blocked[link] = true
					s.scheduleEvent(s.drawDuration(6*time.Second), func() { delete(s.blocked, link) })
				}
			}
		}
	case 8:
		target.clockOffset = s.drawDuration(48*time.Hour) - 24*time.Hour
		target.advanceScheduler(target.clockOffset)
		for range s.random.IntN(100) {
			target.runInput(func() error { target.node.Tick(); return nil })
		}
	case 9:
		s.replaceCoordinator(target)
	case 10, 11:
		s.workers[s.random.IntN(len(s.workers))].restartProcess()
	case 12:
		s.workers[s.random.IntN(len(s.workers))].pausedUntil = s.now + s.drawDuration(10*time.Second)
	case 13:
		s.cancelAndResumeJob()
	}
}

// replaceCoordinator starts an empty machine for the victim's slot, and stops the victim later. With defersCleanup it leaves
// the victim running until the next replacement.
func (s *simulation) replaceCoordinator(target *simulatedCoordinator) {
	if !target.canLoseState() {
		return
	}
	for _, c := range s.listHosts() {
		if s.machines[c.slot] != c {
			c.crashProcess()
		}
	}
	if !s.defersCleanup {
		s.scheduleEvent(s.drawDuration(8*time.Second), target.crashProcess)
	}
	s.machines[target.slot] = s.addReplacement(target)
	s.machines[target.slot].isStale = true
	s.counts["replacement"]++
}

// addReplacement starts a machine with the committed members, which requests the slot of target.
func (s *simulation) addReplacement(target *simulatedCoordinator) *simulatedCoordinator {
	members := make([]replication.Member, len(s.machines))
	for _, c := range s.listHosts() {
		for slot, member := range c.disk.Members {
			if slot != c.slot && member.Generation >= members[slot].Generation {
				members[slot] = replication.Member{Generation: member.Generation, Address: member.Address}
			}
		}
	}
	members[target.slot] = replication.Member{
		Generation: target.backups[0].Members[target.slot].Generation + 1,
		Address:    fmt.Sprint("coordinator-", len(s.hosts)),
	}
	return s.addCoordinator(target.slot, members)
}
