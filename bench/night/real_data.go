package night

import "regexp"

// patternCall matches the end of each function of the prelude that returns data.
var patternCall = regexp.MustCompile(`(?m)^    return io\.pattern\(.*\)$`)

// UseRealData makes the scripts write their data in reverse. A trace can neither store that by reference nor compress it.
func UseRealData(workloads []Workload) {
	for index := range workloads {
		workloads[index].Script = patternCall.ReplaceAllString(workloads[index].Script, "$0[::-1]")
	}
}
