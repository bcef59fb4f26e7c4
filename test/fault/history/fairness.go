package history

// checkFairness requires that no developer is granted two units while a probe, whose developer holds no
// slot, waits for its first. It counts only the grants that certainly lie between those two events.
func (c *checker) checkFairness() {
	for _, probe := range c.Submissions {
		if !probe.IsFairnessProbe || probe.JobID == "" {
			continue
		}
		var first *Execution
		for index, execution := range c.Executions {
			if getJobID(execution.Unit) == probe.JobID && (first == nil || execution.RequestedAt.Before(first.RequestedAt)) {
				first = &c.Executions[index]
			}
		}
		grantCounts := map[string]int{}
		for _, execution := range c.Executions {
			// A job that is submitted to a new leader, or resumed there, may run while the other jobs' units are still held.
			rival, isKnown := c.acknowledged[getJobID(execution.Unit)]
			isQueuedEarlier := isKnown && rival.End.Before(probe.End) && len(c.interruptions[rival.JobID]) == 0
			if first != nil && isQueuedEarlier && execution.RequestedAt.After(probe.End) && execution.Start.Before(first.RequestedAt) {
				grantCounts[rival.Developer]++
			}
		}
		for developer, count := range grantCounts {
			if count > 1 {
				c.addViolation(Fairness, "%s was granted %d units while job %s waited for its first, expected at most 1", developer, count, probe.Name)
			}
		}
	}
}
