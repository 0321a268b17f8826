// Package recovery rebuilds a lost or damaged archive folder from the auditors and providers.
package recovery
