package schedule

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

type operation int

const (
	writeValue operation = iota
	addValue
	// skipIfEqual reads, and skips the next instruction if it finds the value.
	skipIfEqual
	// awaitValue reads until it finds the value, and awaitEither until it finds it in one of two locations.
	awaitValue
	awaitEither
	// acquireLock retries until it has changed its location from 0 to 1.
	acquireLock
	// countLock is acquireLock, and its successful step also adds to the next location, as a mkdir does to a listing.
	countLock
	// ensureValue is an idempotent write, which only reads if the location has the value.
	ensureValue
	// skipIfReached and awaitCount compare the number of executions of incrementCounter with 1 plus their value.
	incrementCounter
	skipIfReached
	awaitCount
	markLabel
	enterBarrier
)

const locationCount, counterLocation, maximumRankCount = 3, 4, 4

type instruction struct {
	operation       operation
	location, value int
	// limit is the number of iterations of a loop, or Unlimited.
	limit int
}

// program has the instructions of each rank.
type program [][]instruction

// generateProgram uses loop as one of its kinds of loops. awaitCount also selects counters or idempotent writes.
func generateProgram(random *rand.Rand, loop operation) program {
	rankCount, hasBarrier, hasLoops := 2+random.IntN(3), random.IntN(4) == 0, random.IntN(3) > 0
	operations := []operation{writeValue, writeValue, writeValue, addValue, skipIfEqual, skipIfEqual, markLabel}
	if hasLoops {
		operations = append(operations, awaitValue, awaitEither, loop)
	}
	if loop == awaitCount {
		operations = append(operations[2:], [][]operation{
			{ensureValue, ensureValue, ensureValue, ensureValue, ensureValue, ensureValue, ensureValue},
			{incrementCounter, incrementCounter, incrementCounter, incrementCounter, skipIfReached, skipIfReached, awaitCount},
		}[random.IntN(2)]...)
	}
	var generated program
	for rank := range rankCount {
		if rank > 0 && random.IntN(4) == 0 {
			generated = append(generated, generated[random.IntN(rank)])
			continue
		}
		var code []instruction
		for range 1 + random.IntN(7-rankCount) {
			code = append(code, instruction{
				operation: operations[random.IntN(len(operations))], location: random.IntN(locationCount),
				value: random.IntN(3), limit: []int{Unlimited, Unlimited, 3}[random.IntN(3)],
			})
		}
		if hasBarrier {
			code = slices.Insert(code, random.IntN(len(code)+1), instruction{operation: enterBarrier})
		}
		generated = append(generated, code)
	}
	return generated
}

// machine is the state of a program.
type machine struct {
	// The last element of memory is the counter.
	memory [locationCount + 1]int
	// writes has the values of each location's writes, in their order.
	writes [locationCount]string
	ranks  [maximumRankCount]machineRank
	// incrementCount is that of the current phase.
	incrementCount int
}

type machineRank struct {
	counter, iterationCount int
	isAtSecondRead          bool
	// effects lists the rank's effects.
	effects string
}

func (m *machine) listReadyRanks(p program) []bool {
	isReady := make([]bool, len(p))
	for rank, code := range p {
		isReady[rank] = m.ranks[rank].counter < len(code) && code[m.ranks[rank].counter].operation != enterBarrier
	}
	return isReady
}

// releaseBarrier must be called only if no rank is ready. It reports whether the ranks were at a barrier.
func (m *machine) releaseBarrier(p program) bool {
	if m.ranks[0].counter == len(p[0]) {
		return false
	}
	for rank := range p {
		m.ranks[rank].counter++
		m.ranks[rank].effects += "|"
	}
	m.incrementCount = 0
	return true
}

// runStep also reports whether the step has ended an iteration without leaving its loop.
func (m *machine) runStep(p program, rank int) (step Step, hasFailed bool) {
	state := &m.ranks[rank]
	current := p[rank][state.counter]
	access := Access{Location: uint64(current.location), End: 1}
	if state.isAtSecondRead {
		access.Location = (access.Location + 1) % locationCount
	}
	if current.operation >= incrementCounter {
		access.Location = locationCount
	}
	switch value := &m.memory[access.Location]; current.operation {
	case ensureValue:
		current.value, current.limit, step.IdempotenceKey = 1, 0, 1+access.Location
		if *value != 1 || !strings.HasSuffix(m.writes[access.Location], fmt.Sprint(current)) {
			access.Mode, *value = Write, 1
		}
	case incrementCounter:
		access.Mode, *value, step.Accesses = Update, *value+1, []Access{{Location: counterLocation, Mode: Increment}}
		m.incrementCount++
	case skipIfReached, awaitCount:
		if margin := current.value - *value; margin >= 0 {
			access = Access{Location: counterLocation, Start: int64(m.incrementCount + margin), End: math.MaxInt64}
			hasFailed = current.operation == awaitCount
			break
		}
		access = Access{Location: counterLocation, End: int64(m.incrementCount + current.value + 1 - *value)}
		if current.operation == skipIfReached {
			state.skipInstruction(p[rank])
		}
	case writeValue:
		access.Mode, *value = Write, current.value
	case addValue:
		access.Mode, *value = Update, *value+1
	case skipIfEqual:
		if *value == current.value {
			state.skipInstruction(p[rank])
		}
	case awaitValue, awaitEither:
		hasFailed = *value != current.value
	case acquireLock, countLock:
		if hasFailed = *value != 0; !hasFailed {
			access.Mode, *value = Write, 1
		}
	}
	if access.Mode == Write {
		m.writes[access.Location] += fmt.Sprint(current)
	}
	if access.Mode != Read || current.operation == markLabel {
		step.Effect, state.effects = HashBytes(fmt.Append(nil, current)), state.effects+fmt.Sprintln(current)
	}
	if current.operation != markLabel {
		step.Accesses = append(step.Accesses, access)
	}
	if current.operation == countLock && !hasFailed {
		next := (access.Location + 1) % locationCount
		m.memory[next]++
		step.Accesses = append(step.Accesses, Access{Location: next, Mode: Update, End: 1})
	}
	state.isAtSecondRead = hasFailed && current.operation == awaitEither && !state.isAtSecondRead
	if !hasFailed {
		state.leaveInstruction()
	}
	return step, hasFailed && !state.isAtSecondRead
}

func (r *machineRank) skipInstruction(code []instruction) {
	if rest := code[r.counter+1:]; len(rest) > 0 && rest[0].operation != enterBarrier {
		r.counter++
	}
}

func (r *machineRank) leaveInstruction() { r.counter, r.iterationCount = r.counter+1, 0 }

// runTask returns the result of task and the final state.
func (p program) runTask(task Task, declaresStates bool) (Result, machine) {
	var m machine
	controller, loops := NewController(task, len(p)), make([]*LoopRun, len(p))
	for isRunning := true; isRunning; isRunning = isRunning && m.releaseBarrier(p) {
		states := make([]Hash, len(p))
		for rank := 0; declaresStates && rank < len(p); rank++ {
			states[rank] = HashBytes(fmt.Append(nil, p[rank][m.ranks[rank].counter:]))
		}
		controller.BeginPhase(states)
		for isRunning && slices.Contains(m.listReadyRanks(p), true) {
			var rank int
			if rank, isRunning = controller.SelectRank(m.listReadyRanks(p)); isRunning {
				m.runControlledStep(p, rank, controller, &loops[rank])
			}
		}
	}
	result, _ := controller.Finish()
	return result, m
}

func (m *machine) runControlledStep(p program, rank int, controller *Controller, loop **LoopRun) {
	state := &m.ranks[rank]
	counter, current := state.counter, p[rank][state.counter]
	if *loop == nil {
		*loop = controller.BeginLoop(rank, uint64(current.operation), Poll)
	}
	step, hasFailed := m.runStep(p, rank)
	controller.AddStep(step)
	if hasFailed && current.limit == Unlimited {
		(*loop).EndIteration(true, Unlimited)
	} else if hasFailed {
		state.iterationCount = current.limit - (*loop).EndIteration(true, current.limit-state.iterationCount-1)
		if state.iterationCount == current.limit {
			state.leaveInstruction()
		}
	}
	if state.counter != counter {
		*loop = nil
	}
}
