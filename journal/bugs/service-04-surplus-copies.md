# An outage of the storage nodes left the coordinators full

Found by the independent test of the service's fixes. Repair gave the share of the stopped nodes to the coordinators. Nothing removed those
copies afterwards, so new jobs were refused.

A node now removes a copy that it does not own once every owner has confirmed an intact one. Bases of patches stay. Repair is as prompt
as before, so it can still fill the remaining nodes while the outage lasts.

Cost: one probe of each owner for each surplus copy.

Test: `TestSurplusCopyIsRemovedOnceAllOwnersHaveOne`.
