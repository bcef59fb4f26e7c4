package trace

// ExcludedNames is the ScheduleCoverage.Kind whose Text names one pattern of "trace --exclude".
const ExcludedNames = "excluded_names"
