package persistence

// OrdersNames reports whether the changes to directories persist in their order under the named model.
func OrdersNames(name string) bool {
	found, err := findModel(name)
	return err == nil && (found.ordersMetadata || found.journalsData)
}
