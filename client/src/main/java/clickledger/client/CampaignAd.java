package clickledger.client;

/** An ad's campaign, for its clicks from the next whole minute on. It counts only if the version is the highest yet for the ad. */
public record CampaignAd(long advertiserId, long adId, long version, long campaignId) {}
