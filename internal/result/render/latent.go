package render

import (
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
)

// DescribeLatentFindings returns, for each latent finding of a job, the orderings that it relies on and its fix.
func DescribeLatentFindings(jobReport report.Report) (fields []Field) {
	for _, found := range jobReport.LatentFindings {
		const note = "The contract permits this; only this build and model hide it."
		fields = append(fields, Field{"Latent", strings.Join([]string{found.Title, strings.TrimSpace(found.Message), note}, "\n")})
		for _, ordering := range found.Orderings {
			fields = append(fields, Field{"Relies on", describeOrdering(ordering, nil)})
		}
		fields = append(fields, Field{"Fix (untested)", found.Fix})
	}
	return fields
}
