# Repair refilled a provider that a move had just emptied

Once a recorded move ended, the provider was only noted as leaving. That kept mending and other optional copies away. A copy that an item needed ignored the note, and the emptied provider had the most room. It then had to be emptied again before it could be retired. A test with one item and one failing holder showed it.

| option | result |
|---|---|
| never choose a noted provider | an item would stay short of copies for 7 days when no other provider has room |
| prefer others to every noted provider | a move of one item would steer all new data away from its holder for 7 days |
| prefer others to a noted provider that holds nothing | chosen |

A provider that has asked to leave gets no copy at all. That wish is in the catalog until the change that retires it, so there is no gap between the two.
