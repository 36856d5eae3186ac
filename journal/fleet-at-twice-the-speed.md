# The brief's fleet at twice the speed

## Questions, written before the runs

Release 0.5.0 needed 1,598 s for 40,000 phones in three zones. That layout has 221 cores and over 200 GB of phones, so one machine cannot hold it.

1. Where does the time go in 0.6.0 on that layout: in the first wave, at the peak, and after the loss of the leader's zone?
2. Do the changes that one machine has measured add up to twice the tokens a second of 0.5.0, on the same machines?
3. Do 50,000 check-ins in a minute get their answers, and at what load does the system break?
