// Package lasthop has only tests. They time a verdict from the auditors to clients that wait for it.
//
// The clients, the HTTP connections, the handlers, the certificate and the proofs are real. The auditors
// agree on nothing: each begins to serve the verdict at a time that is drawn for it.
//
//	go test ./internal/lab/lasthop -v -auditors 300 -clients 1000          # in virtual time
//	go test ./internal/lab/lasthop -v -auditors 300 -clients 500 -real     # with the processor and the disk
package lasthop
