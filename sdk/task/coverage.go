package task

// Coverage says that a verdict rests on a bound, a sample or an assumption. A report merges the
// distinct values with equal Kind and Text into one entry of its coverage.
type Coverage struct {
	// Kind is the stable name by which scripts select entries, such as "checksum_assumption".
	Kind string
	// Text is a short phrase without values that vary.
	Text string
	// Item, if not empty, is added to the entry's sorted list of items.
	Item string
	// Count is added to the entry's count. Equal values of Coverage count once.
	Count int64
	// Level lowers the entry's level if HasLevel is set.
	Level    int
	HasLevel bool
}
