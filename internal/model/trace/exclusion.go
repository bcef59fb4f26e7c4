package trace

// ExcludedNames is the ScheduleCoverage.Kind whose Text names one pattern of "trace --exclude".
const ExcludedNames = "excluded_names"

// HeldCallSuffix ends the Execution.Description of a rerun of "trace".
const HeldCallSuffix = " is held while the other tasks continue"
