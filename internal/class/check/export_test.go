package check

// InterpretedPrefix makes the task with the key that follows it run in the stock interpreter.
const InterpretedPrefix = interpretedPrefix

// SetEagerLimit replaces lazy.DefaultEagerLimit for later calls of New.
func SetEagerLimit(limit int) { eagerLimit = limit }
