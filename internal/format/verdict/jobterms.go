package verdict

// JobTermsSection is what only later verdicts need to know about jobs, from rules 6 on. Package docket reads it.
const JobTermsSection SectionName = "job terms"
