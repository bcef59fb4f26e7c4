// Package night generates nightly batches of workloads, and verifies their reports.
package night

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// The size distribution of a night at scale 1. Both sizes are log-normal.
const (
	minimumCalls = 20
	medianCalls  = 150
	maximumCalls = 2000
	callSigma    = 1.1
	medianBytes  = 5 << 20
	maximumBytes = 256 << 20
	// byteSigma is the spread of the bytes per call.
	byteSigma    = 0.9
	maximumRanks = 64

	// The limits at any scale.
	scaledByteLimit = 1 << 30
	scaledRankLimit = 256

	// One workload in brokenInterval has a bug, and one in restartInterval a restart function that writes.
	brokenInterval, restartInterval = 5, 5
	// With Options.Coordinated, those intervals are these for a restart and for ranks that coordinate through files.
	coordinatedRestartInterval, coordinationInterval = 2, 5
	// resubmissionShare is the share of workloads that are an edited copy of another.
	resubmissionShare = 0.3
	minimumSteps      = 2
	sectorSize        = 4096
)

var (
	rankCounts   = []int{1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128, 256}
	writeCounts  = []int{1, 1, 2, 4, 8, 16}
	stripeCounts = []int{1, 2, 4, 10, 10, 10}
	stripeSizes  = []int{64 << 10, 64 << 10, 64 << 10, 256 << 10, 1 << 20, 4 << 20}
)

// Options selects a night.
type Options struct {
	Seed  uint64 `json:"seed"`
	Count int    `json:"count"`
	// Scale multiplies the calls, bytes and ranks of each workload, up to 1 GiB and 256 ranks.
	Scale int `json:"scale"`
	// WithoutRestarts leaves out the patterns with a restart function, and so gives the nights of 36b1068.
	WithoutRestarts bool `json:"without_restarts,omitempty"`
	// Coordinated gives half of the workloads a restart, and lets a fifth coordinate through files.
	Coordinated bool `json:"coordinated,omitempty"`
}

// Workload is one script of a night.
type Workload struct {
	// Name is the script's file name without its extension.
	Name    string `json:"name"`
	Pattern string `json:"pattern"`
	// Expected is "correct" or "broken".
	Expected       string `json:"expected"`
	IsResubmission bool   `json:"is_resubmission"`
	Size
	Parameters Parameters `json:"parameters"`
	Script     string     `json:"-"`
	HasRestart bool       `json:"-"`
}

// The values of Workload.Expected.
const (
	Correct = "correct"
	Broken  = "broken"
)

// draft is a workload whose bug is not chosen yet.
type draft struct {
	pattern        Pattern
	parameters     Parameters
	isResubmission bool
}

type generator struct {
	options  Options
	random   *rand.Rand
	patterns []Pattern
	// remainingPatterns holds the patterns to draw next, by category. Drawing without replacement puts every pattern in a night.
	remainingPatterns               map[Category][]Pattern
	restartCount, coordinationCount int
	measurer                        measurer
}

// Generate returns the workloads of a night, in submission order. It is a function of options.
func Generate(options Options) ([]Workload, error) {
	if options.Count < 1 || options.Scale < 1 {
		return nil, fmt.Errorf("count (%d) and scale (%d) must be at least 1", options.Count, options.Scale)
	}
	patterns, err := listAllPatterns()
	if err != nil {
		return nil, err
	}
	g := generator{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), patterns: patterns, remainingPatterns: map[Category][]Pattern{}}
	drafts := make([]draft, options.Count)
	for index := range drafts {
		// Drafts are in size order, so a copy of the previous one keeps the distribution.
		if index > 0 && index < options.Count-1 && g.random.Float64() < resubmissionShare {
			drafts[index] = g.editDraft(drafts[index-1])
		} else if drafts[index], err = g.drawDraft(index); err != nil {
			return nil, err
		}
		if drafts[index].pattern.HasRestart {
			g.restartCount++
		}
		if drafts[index].pattern.Coordinates {
			g.coordinationCount++
		}
	}
	g.random.Shuffle(len(drafts), func(i, j int) { drafts[i], drafts[j] = drafts[j], drafts[i] })
	g.assignBugs(drafts)
	workloads := make([]Workload, len(drafts))
	for index, draft := range drafts {
		if workloads[index], err = g.finishDraft(index, draft); err != nil {
			return nil, err
		}
	}
	return workloads, nil
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawPattern returns the pattern of the index-th draft. Each category is spread evenly over the sizes.
func (g *generator) drawPattern(index int) Pattern {
	isDue := func(count, interval int) bool { return count < (index+interval/2)/interval }
	category := Category{HasRestart: isDue(g.restartCount, restartInterval)}
	if g.options.Coordinated {
		category.HasRestart = isDue(g.restartCount, coordinatedRestartInterval)
		category.Coordinates = isDue(g.coordinationCount, coordinationInterval)
	}
	category.HasRestart = category.HasRestart && !g.options.WithoutRestarts
	remaining := g.remainingPatterns[category]
	if len(remaining) == 0 {
		for _, pattern := range g.patterns {
			if pattern.Category == category {
				remaining = append(remaining, slices.Repeat([]Pattern{pattern}, cmp.Or(patternWeights[pattern.Name], defaultWeight))...)
			}
		}
		g.random.Shuffle(len(remaining), func(i, j int) { remaining[i], remaining[j] = remaining[j], remaining[i] })
	}
	g.remainingPatterns[category] = remaining[1:]
	return remaining[0]
}

// drawSize draws from the index-th of Count equally likely ranges of call counts, so that every
// night has the whole tail. The last index is the largest workload that the lab submits.
func (g *generator) drawSize(index int) Size {
	quantile := (float64(index) + g.random.Float64()) / float64(g.options.Count)
	calls := min(max(medianCalls*math.Exp(callSigma*math.Sqrt2*math.Erfinv(2*quantile-1)), minimumCalls), maximumCalls)
	bytes := min(medianBytes*calls/medianCalls*math.Exp(byteSigma*g.random.NormFloat64()), maximumBytes)
	if index == g.options.Count-1 {
		calls, bytes = maximumCalls, maximumBytes
	}
	return Size{int(calls) * g.options.Scale, min(int(bytes)*g.options.Scale, scaledByteLimit)}
}

func (g *generator) drawDraft(index int) (draft, error) {
	target := g.drawSize(index)
	result := draft{pattern: g.drawPattern(index), parameters: Parameters{
		Ranks: 1, Steps: minimumSteps, Writes: 1, TransferSize: 1,
		StripeCount: drawElement(g.random, stripeCounts), StripeSize: drawElement(g.random, stripeSizes),
		Label: g.drawLabel(),
	}}
	parameters := &result.parameters
	var err error
	// maximize sets *field to the largest value from minimum to maximum that keeps the call count.
	maximize := func(field *int, minimum, maximum int) {
		*field = findLargest(minimum, maximum, func(value int) bool {
			*field = value
			size, measureErr := g.measurer.measureScript(result.pattern.Render(*parameters))
			err = cmp.Or(err, measureErr)
			return size.CallCount <= target.CallCount
		})
	}
	minimumRanks := result.pattern.getMinimumRanks()
	maximize(&parameters.Ranks, minimumRanks, min(maximumRanks*g.options.Scale, scaledRankLimit))
	if index < g.options.Count-1 {
		feasibleCount := sort.SearchInts(rankCounts, parameters.Ranks+1)
		// The larger of two draws: long traces come from many ranks more often than from many steps.
		parameters.Ranks = rankCounts[max(g.random.IntN(feasibleCount), g.random.IntN(feasibleCount))]
		parameters.Ranks = max(parameters.Ranks, minimumRanks)
	}
	maximize(&parameters.Writes, 1, drawElement(g.random, writeCounts))
	maximize(&parameters.Steps, minimumSteps, max(minimumSteps, target.CallCount/parameters.Ranks/2))
	maximize(&parameters.Writes, parameters.Writes, 2*parameters.Writes+4)

	// Some patterns write each byte twice, so the bytes per unit of TransferSize are measured.
	parameters.TransferSize = sectorSize
	unit, measureErr := g.measurer.measureScript(result.pattern.Render(*parameters))
	if err = cmp.Or(err, measureErr); err != nil {
		return draft{}, fmt.Errorf("pattern %s: %w", result.pattern.Name, err)
	}
	parameters.TransferSize = max(target.ByteCount*sectorSize/unit.ByteCount, 512)
	if isAligned := g.random.IntN(3) > 0; isAligned && parameters.TransferSize > sectorSize {
		parameters.TransferSize -= parameters.TransferSize % sectorSize
	}
	return result, nil
}

// findLargest returns the largest value up to maximum that satisfies a monotonic predicate, or else
// minimum. It doubles before it bisects, because a dry run's cost grows with the value.
func findLargest(minimum, maximum int, isFeasible func(int) bool) int {
	for 2*minimum < maximum && isFeasible(2*minimum) {
		minimum *= 2
	}
	return minimum + sort.Search(min(minimum, maximum-minimum), func(increment int) bool { return !isFeasible(minimum + increment + 1) })
}

func (g *generator) drawLabel() string { return fmt.Sprintf("%08x", g.random.Uint32()) }

// editDraft returns a near-identical resubmission: unchanged, or with one parameter changed.
func (g *generator) editDraft(original draft) draft {
	edited := original
	edited.isResubmission = true
	switch g.random.IntN(4) {
	case 0:
		edited.parameters.Label = g.drawLabel()
	case 1:
		edited.parameters.StripeCount = drawElement(g.random, stripeCounts)
	case 2:
		edited.parameters.StripeSize = drawElement(g.random, stripeSizes)
	}
	return edited
}

// assignBugs breaks a fifth of the drafts. It takes the least used bugs first, so that a night has
// as many different ones as it can.
func (g *generator) assignBugs(drafts []draft) {
	useCounts := map[[2]string]int{}
	remaining := len(drafts) / brokenInterval
	for round := 0; remaining > 0 && round < len(drafts); round++ {
		for index := range drafts {
			draft := &drafts[index]
			for _, bug := range draft.pattern.Bugs {
				key := [2]string{draft.pattern.Name, bug.Name}
				if remaining > 0 && draft.parameters.Bug == "" && useCounts[key] <= round && draft.parameters.Ranks >= bug.MinimumRanks {
					draft.parameters.Bug = bug.Name
					useCounts[key]++
					remaining--
				}
			}
		}
	}
}

// finishDraft adds steps where a workload is below the minimum of calls, as after a bug removed its
// syncs, and removes steps where a bug took it above the maximum.
func (g *generator) finishDraft(index int, draft draft) (Workload, error) {
	workload := Workload{
		Name: fmt.Sprintf("s%d-%03d-%s", g.options.Seed, index, draft.pattern.Name), Pattern: draft.pattern.Name,
		Expected: Correct, IsResubmission: draft.isResubmission, Parameters: draft.parameters, HasRestart: draft.pattern.HasRestart,
	}
	if draft.parameters.Bug != "" {
		workload.Name += "-" + draft.parameters.Bug
		workload.Expected = Broken
	}
	for {
		var err error
		workload.Script = draft.pattern.Render(workload.Parameters)
		if workload.Size, err = g.measurer.measureScript(workload.Script); err != nil {
			return Workload{}, fmt.Errorf("workload %s: %w", workload.Name, err)
		}
		switch {
		case workload.CallCount < minimumCalls:
			workload.Parameters.Steps++
		case workload.CallCount > maximumCalls*g.options.Scale && workload.Parameters.Steps > minimumSteps:
			workload.Parameters.Steps--
		default:
			return workload, nil
		}
	}
}

// GenerateForms returns the correct form and every broken form of each of ListPatterns, with the same parameters.
func GenerateForms(parameters Parameters) ([]Workload, error) {
	return generateForms(parameters, false)
}

// GenerateCoordinatedForms is GenerateForms for the patterns whose ranks coordinate through files.
func GenerateCoordinatedForms(parameters Parameters) ([]Workload, error) {
	return generateForms(parameters, true)
}

func generateForms(parameters Parameters, coordinates bool) ([]Workload, error) {
	patterns, err := listAllPatterns()
	if err != nil {
		return nil, err
	}
	g := generator{options: Options{Scale: 1}}
	var workloads []Workload
	for _, pattern := range patterns {
		for _, bug := range append([]Bug{{}}, pattern.Bugs...) {
			if pattern.Coordinates != coordinates || parameters.Ranks < max(bug.MinimumRanks, pattern.getMinimumRanks()) {
				continue
			}
			parameters.Bug = bug.Name
			workload, err := g.finishDraft(len(workloads), draft{pattern: pattern, parameters: parameters})
			if err != nil {
				return nil, err
			}
			workloads = append(workloads, workload)
		}
	}
	return workloads, nil
}
