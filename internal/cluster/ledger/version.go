package ledger

// FormatVersion is the version of the snapshots and commands that this release writes.
const FormatVersion = formatVersion
