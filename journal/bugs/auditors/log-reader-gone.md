# Auditors and daemons died of SIGPIPE, and SIGHUP ended `place` unsigned

- **Found by** an independent test of faults reported against similar systems, by a model.
- **Showed:** once the reader of their log had gone, the next line ended them, and anyone can make a daemon log. A dropped terminal ended `place` with 60 uploads to repeat.
- **Cause:** Go ends a program that writes to a broken standard error, unless it has asked for SIGPIPE. `Main` took only SIGINT and SIGTERM as interruptions.
- **Fix:** the auditor, the daemon, `repair --follow` and `mirror --follow` ask for SIGPIPE. SIGHUP is an interruption, except under `nohup`.
- **Cost:** log lines are lost while nobody reads them.
- **Test:** `TestServicesOutliveTheirLogsReaderAndEndInOrderOnAHangup`.
- **Options that lost:** ignoring SIGPIPE in every command would keep `verdict --follow | head` running for ever.
