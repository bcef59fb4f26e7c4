package render

import (
	"fmt"

	"lakemoor.example/crashcut/internal/result/report"
)

// DescribeReuse returns a field that names the origin of a result that was not computed for this job, or no field.
func DescribeReuse(jobReport report.Report) []Field {
	if jobReport.ReusedFrom != "" {
		return []Field{{"Reused", "the result of job " + jobReport.ReusedFrom + ", which had the same trace, builds and options"}}
	}
	if statistics := jobReport.Statistics; statistics.ReusedUnitCount > 0 {
		unitCount := FormatQuantity(int(statistics.ReusedUnitCount+statistics.UnitCount), "work unit")
		return []Field{{"Reused", fmt.Sprintf("%d of %s, from --cache-directory", statistics.ReusedUnitCount, unitCount)}}
	}
	return nil
}
