package export

import (
	"encoding/hex"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Provider is a provider's row, flattened to the types that every format has.
type Provider struct {
	Epoch           uint64 `json:"epoch" parquet:"epoch"`
	ID              uint32 `json:"id" parquet:"id"`
	Name            string `json:"name" parquet:"name"`
	URL             string `json:"url" parquet:"url"`
	Payee           string `json:"payee" parquet:"payee"`
	Key             string `json:"key" parquet:"key"`
	Stock           bool   `json:"stock" parquet:"stock"`
	RunsJobs        bool   `json:"runs_jobs" parquet:"runs_jobs"`
	Standing        string `json:"standing" parquet:"standing"`
	Contested       bool   `json:"contested" parquet:"contested"` // the earlier name of Disputed
	Unverified      bool   `json:"unverified" parquet:"unverified"`
	FailedEpochs    uint32 `json:"failed_epochs" parquet:"failed_epochs"`
	BarredUntil     uint64 `json:"barred_until" parquet:"barred_until"`
	Score           uint32 `json:"score" parquet:"score"`
	Share           uint64 `json:"share" parquet:"share"`
	PassingBytes    uint64 `json:"passing_bytes" parquet:"passing_bytes"`
	Jobs            uint32 `json:"jobs" parquet:"jobs"`
	Lost            uint32 `json:"lost" parquet:"lost"`
	Suspect         uint32 `json:"suspect" parquet:"suspect"`
	ShutOutBy       uint32 `json:"shut_out_by" parquet:"shut_out_by"`
	Reporters       uint32 `json:"reporters" parquet:"reporters"`
	Accusers        uint32 `json:"accusers" parquet:"accusers"`
	Challenges      uint64 `json:"challenges" parquet:"challenges"`
	Silences        uint64 `json:"silences" parquet:"silences"`
	BadData         uint64 `json:"bad_data" parquet:"bad_data"`
	HarshChallenges uint64 `json:"harsh_challenges" parquet:"harsh_challenges"`
	HarshFailures   uint64 `json:"harsh_failures" parquet:"harsh_failures"`
	EndedRuns       uint64 `json:"ended_runs" parquet:"ended_runs"`
	PlannedRuns     uint64 `json:"planned_runs" parquet:"planned_runs"`
	Disputed        bool   `json:"disputed" parquet:"disputed"`
	Held            uint64 `json:"held" parquet:"held"`
	HeldJobShare    uint64 `json:"held_job_share" parquet:"held_job_share"`
	HeldJobs        uint32 `json:"held_jobs" parquet:"held_jobs"`
	ForfeitsJobs    bool   `json:"forfeits_jobs" parquet:"forfeits_jobs"`
}

// Providers flattens an epoch's provider rows, each with the pay that is held for it.
func Providers(epoch mesh.Epoch, rows []verdict.ProviderRow, held []uint64, jobs verdict.JobPays) []Provider {
	flat := make([]Provider, len(rows))
	for i, p := range rows {
		key := ""
		if p.Key != (keys.SignKey{}) {
			key = hex.EncodeToString(p.Key[:])
		}
		flat[i] = Provider{
			uint64(epoch), uint32(p.ID), p.Name, p.URL, p.Payee, key, p.Stock, p.RunsJobs,
			p.Standing.String(), p.Disputed, p.Unverified, p.FailedEpochs, uint64(p.BarredUntil),
			p.Score, p.Share, p.PassingBytes, p.Jobs, p.Lost, p.Suspect, p.ShutOutBy,
			p.Reporters, p.Accusers, p.Challenges, p.Silences, p.BadData,
			p.HarshChallenges, p.HarshFailures, p.EndedRuns, p.PlannedRuns, p.Disputed, held[i],
			jobs[p.ID].Share, jobs[p.ID].Jobs, jobs[p.ID].Forfeits,
		}
	}
	return flat
}

// Auditor is an auditor's row, flattened.
type Auditor struct {
	Epoch     uint64 `json:"epoch" parquet:"epoch"`
	ID        uint32 `json:"id" parquet:"id"`
	Name      string `json:"name" parquet:"name"`
	Trust     uint32 `json:"trust" parquet:"trust"`
	Weight    uint32 `json:"weight" parquet:"weight"`
	Agreement uint32 `json:"agreement" parquet:"agreement"`
	Doubt     string `json:"doubt" parquet:"doubt"`
	Slots     uint32 `json:"slots" parquet:"slots"`
	Accused   uint32 `json:"accused" parquet:"accused"`
	ForkedAt  uint64 `json:"forked_at" parquet:"forked_at"`
}

// Auditors flattens an epoch's auditor rows.
func Auditors(epoch mesh.Epoch, rows []verdict.AuditorRow) []Auditor {
	flat := make([]Auditor, len(rows))
	for i, a := range rows {
		flat[i] = Auditor{uint64(epoch), uint32(a.ID), a.Name, a.Trust, a.Weight, a.Agreement, a.Doubt.String(), a.Slots, a.Accused, uint64(a.ForkedAt)}
	}
	return flat
}

// Finding is a lost, unavailable or suspect copy, flattened.
type Finding struct {
	Epoch       uint64 `json:"epoch" parquet:"epoch"`
	Item        string `json:"item" parquet:"item"`
	Provider    uint32 `json:"provider" parquet:"provider"`
	Size        uint64 `json:"size" parquet:"size"`
	Lost        bool   `json:"lost" parquet:"lost"`
	Since       uint64 `json:"since" parquet:"since"`
	Confirmers  uint32 `json:"confirmers" parquet:"confirmers"`
	Offset      uint64 `json:"offset" parquet:"offset"`
	Length      uint64 `json:"length" parquet:"length"`
	Unavailable bool   `json:"unavailable" parquet:"unavailable"`
}

// Findings flattens an epoch's lost, unavailable and suspect copies.
func Findings(epoch mesh.Epoch, rows []verdict.PlacementRow) []Finding {
	flat := make([]Finding, len(rows))
	for i, p := range rows {
		flat[i] = Finding{uint64(epoch), p.Item.String(), uint32(p.Provider), p.Size, p.Lost, uint64(p.Since), p.Confirmers, p.Offset, p.Length, p.Unavailable}
	}
	return flat
}
