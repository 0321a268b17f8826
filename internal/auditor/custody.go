package auditor

import (
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/system/original"
)

// loadKept reads what the machine keeps apart from its records.
func (n *node) loadKept() (kept replica.Log, err error) {
	if kept.Stamp, kept.Custody, err = n.stamp.Load(); err != nil {
		return kept, err
	}
	if kept.Custody == replica.Kept {
		if kept.Custody, err = n.custodyOfVerdicts(kept.Stamp); err != nil {
			return kept, err
		}
	}
	if kept.Stamp != (replica.Stamp{}) {
		n.stamped.Store(true)
	} else if kept.Custody == replica.Unknown && (n.stamped.Load() || n.hasOnlyVerdicts()) {
		kept.Custody = replica.Copied
		// Opening the log hides that it was gone, and this start may fail before it has saved a stamp.
		if err := n.stamp.LeaveTrace(); err != nil {
			return kept, err
		}
	}
	if kept.Custody == replica.Copied {
		n.log.Warn("this folder is a copy, or its stamp is damaged; peers that kept their folders must answer before anything is signed")
	} else if kept.Custody == replica.Unknown && kept.Stamp != (replica.Stamp{}) {
		n.log.Warn("this file system keeps no times of birth, so a recent backup that is put back here cannot be noticed")
	}
	kept.Certificates, err = n.certificatesAfter(n.latest.Load())
	return kept, err
}

// hasOnlyVerdicts reports whether the folder has verdicts and no log, which no release leaves behind.
func (n *node) hasOnlyVerdicts() bool {
	entries, _ := os.ReadDir(filepath.Join(n.cfg.DataDir, RecordsDir)) // opening the log reports what cannot be read
	return len(entries) == 0 && n.latest.Load().certificate != nil
}

// custodyOfVerdicts judges a folder whose stamp is its own. The stamp follows each verdict, so it should be
// newer than that verdict's file. But a release without stamps leaves it alone while it
// signs, and a restore that skips unchanged files then replaces all but the stamp.
func (n *node) custodyOfVerdicts(stamp replica.Stamp) (replica.Custody, error) {
	switch arrival, err := original.Arrived(n.shelf.Path(layout.Latest), n.stamp.Path); {
	case arrival == original.CopiedBack:
		return replica.Copied, err
	case arrival == original.After && n.latest.Load().table.Epoch <= stamp.Final: // or a start has mended the file
		return replica.Unknown, err
	default:
		return replica.Kept, err
	}
}
