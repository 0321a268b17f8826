# The page's command showed another provider's pay

- **Found by** an independent test on real processes, by a model.
- **Showed:** provider number 1 ran the command on its page, and got the pay of the provider named "1".
- **Cause:** the page gave the number, and the command prefers a name.
- **Fix:** the page gives the name.
- **Cost:** none.
- **Test:** `TestThePagesCommandNamesTheProviderAsOneWord`.
